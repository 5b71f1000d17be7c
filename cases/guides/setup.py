"""Follows "In a terminal" and "Next" of docs/guides/setup.md on two computers of one network.

Left out: "In a browser", which the page's tests cover; `service install`, which needs systemd; `mount`, which has its
own cases; and the steps for macOS and Windows. `serve` gets a fixed port. --control changes nothing.
"""

from backups_support import read_files, write_files
from guide_support import Guide, assert_contains, assert_equal, run_guide_case, wait_for_value
from household import wait_for_convergence
from network_support import Fixture

PICTURES = "/Devices/desktop/pictures"
TEXTS_BY_PATH = {
    "IMG_20190601_120000.jpg": "June",
    "trip/IMG_20190815_120000.jpg": "August",
    "private/IMG_20200101_120000.jpg": "another year",
    "notes-20190601.txt": "no photo",
}


def follow_guide(fixture: Fixture) -> None:
    guide, pictures, output_directory = Guide("setup"), fixture.root / "Pictures", fixture.root / "Desktop"
    write_files(pictures, TEXTS_BY_PATH)
    output_directory.mkdir()
    desktop, laptop = (
        fixture.create_device(name, namespace=fixture.create_host(name, address), has_discovery=True)
        for name, address in (("desktop", "192.0.2.1"), ("laptop", "192.0.2.2"))
    )
    guide.run_step(desktop, "hometree init --name desktop")
    desktop.start_process()
    guide.run_step(desktop, "hometree volume add ~/Pictures --name pictures", {"~/Pictures": pictures})
    assert_equal("the files of the volume", read_files(pictures), TEXTS_BY_PATH)
    code = guide.run_step(desktop, "hometree invite").strip()

    guide.run_step(laptop, "hometree join CODE --name laptop", {"CODE": code})
    laptop.start_process()
    wait_for_value("the laptop's peers", laptop.list_connected_peers, ["desktop"])
    guide.run_step(laptop, "hometree sync wait")
    listing = guide.run_step(laptop, f"hometree ls -l {PICTURES}")
    assert_contains(listing, *(path.split("/")[0] for path in TEXTS_BY_PATH))
    guide.run_step(laptop, 'hometree folder create "/Photos 2019" --rule "kind:photo taken:2019" --group-by month')
    guide.run_step(laptop, 'hometree get "/Photos 2019" ~/Desktop', {"~/Desktop": output_directory})
    expected_files = {
        "Photos 2019/2019-06/IMG_20190601_120000.jpg": "June",
        "Photos 2019/2019-08/IMG_20190815_120000.jpg": "August",
    }
    assert_equal("the copied files", read_files(output_directory), expected_files)

    guide.run_step(desktop, "hometree volume exclude TREE_PATH", {"TREE_PATH": f"{PICTURES}/private"})
    wait_for_convergence(desktop, laptop)
    expected_names = ["IMG_20190601_120000.jpg", "notes-20190601.txt", "trip"]
    wait_for_value("the shared entries", lambda: sorted(laptop.list_names(PICTURES)), expected_names)


run_guide_case(follow_guide)
