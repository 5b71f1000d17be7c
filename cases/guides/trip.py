"""Follows docs/guides/trip.md with a laptop, whose `sync pause` stands for the missing network.

Left out: the phone, which cases/phone covers, and the hotspot, which away.py does. --control changes nothing.
"""

import base64

from backups_support import SOURCE, VAULT, start_laptop_and_nas, wait_for_backups, write_files
from guide_support import Guide, assert_contains, assert_equal, run_guide_case, wait_for_content, wait_for_value
from household import wait_for_convergence
from network_support import Fixture

PICTURES = "/Devices/nas/pictures"
PINNED, UNPINNED = f"{PICTURES}/IMG_20190601_120000.gif", f"{PICTURES}/IMG_20200601_120000.gif"
IMAGE = base64.b64decode("R0lGODlhAQABAIAAAAAAAP///ywAAAAAAQABAAACAkQBADs=")


def follow_guide(fixture: Fixture) -> None:
    guide, pictures, bundle = Guide("trip"), fixture.root / "pictures", fixture.root / "stick.bundle"
    laptop, nas, docs = start_laptop_and_nas(fixture, {"letter.txt": "letter"})
    pictures.mkdir()
    for path, content in (PINNED, IMAGE), (UNPINNED, IMAGE + b"\0"):
        (pictures / path.rpartition("/")[2]).write_bytes(content)
    nas.add_volume(pictures)
    for path, rule in ("/Photos 2019", "kind:photo taken:2019"), ("/Photos", "kind:photo"):
        nas.call_api("PUT", "folders", {"rule": rule}, path=path)

    guide.run_step(laptop, "hometree sync wait")
    guide.run_step(laptop, 'hometree pin "/Photos 2019" --wait')
    guide.run_step(laptop, "hometree pin /Photos --thumbnails")
    wait_for_value("the readiness of the pins", lambda: laptop.call_api("GET", "pins")["ready"], True)
    assert_contains(guide.run_step(laptop, "hometree pin"), "/Photos 2019")
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)  # The command gives up after 10 s without progress, which load can cause.
    guide.run_step(laptop, "hometree backup wait")

    laptop.call_api("POST", "sync/pause")
    wait_for_content(laptop, PINNED, IMAGE)
    wait_for_content(nas, f"{SOURCE}/letter.txt", b"letter")
    assert_equal("the status of the thumbnail", laptop.send_request("GET", "thumbnail", path=UNPINNED)[0], 200)
    refusal = laptop.run_cli("cat", UNPINNED, check=False)
    assert_equal("the exit status for a file that is not pinned", refusal.returncode, 3)
    assert_contains(refusal.stderr.replace(UNPINNED, ""), "nas")
    for device in laptop, nas:
        device.edit_entry(PINNED, set={"note": f"note of {device.name}"})
    laptop.edit_entry(UNPINNED, add_tags=["carried"])
    laptop.run_cli("bundle", "export", bundle)
    nas.run_cli("bundle", "import", bundle)
    assert_equal("the tags from the bundle", nas.stat_path(UNPINNED)["tags"], ["carried"])
    write_files(docs, {"diary.txt": "diary"})

    laptop.call_api("POST", "sync/resume")
    wait_for_content(nas, f"{SOURCE}/diary.txt", b"diary")
    wait_for_convergence(laptop, nas)
    assert_contains(guide.run_step(laptop, "hometree conflicts"), "note of laptop", "note of nas")
    guide.run_step(laptop, "hometree unpin PATH", {"PATH": "/Photos 2019"})
    assert_equal("the pins", [pin["path"] for pin in laptop.call_api("GET", "pins")["pins"]], ["/Photos"])


run_guide_case(follow_guide)
