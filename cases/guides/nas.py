"""Follows "Set up", "Upgrade" and "Remove" of docs/guides/nas.md, with a read-only share.

Left out: apt, systemd and Docker. `serve` stands for the service, and its restart for the upgrade. `doctor` is left
out too, because it starts two more devices and has tests of its own. --control changes nothing.
"""

import shutil

from backups_support import read_files, write_files
from disk_support import mount_file_system
from guide_support import Guide, assert_equal, run_guide_case, wait_for_content, wait_for_value
from household import wait_for_convergence
from network_support import Fixture, enter_private_mount_namespace

PHOTOS = "/Devices/nas/photos"
TEXTS_BY_PATH = {"a.txt": "first", "trip/b.txt": "second"}


def follow_guide(fixture: Fixture) -> None:
    guide, photos, share = Guide("nas"), fixture.root / "photos", fixture.root / "share"
    write_files(photos, TEXTS_BY_PATH)
    enter_private_mount_namespace()
    fixture.enter_context(mount_file_system(share, "-o", "bind,ro", photos))
    desktop, nas = fixture.start_device("desktop"), fixture.create_device("nas")
    code = guide.run_step(desktop, "hometree invite").strip()
    guide.run_step(nas, "hometree join CODE --name nas", {"CODE": code})
    nas.start_process()
    wait_for_convergence(desktop, nas)
    guide.run_step(nas, "hometree volume add /srv/photos --name photos", {"/srv/photos": share})
    wait_for_content(desktop, f"{PHOTOS}/trip/b.txt", b"second")

    file_id = desktop.stat_path(f"{PHOTOS}/a.txt")["id"]
    nas.process.terminate()
    nas.process.wait()
    nas.start_process()
    wait_for_convergence(desktop, nas)
    wait_for_content(desktop, f"{PHOTOS}/a.txt", b"first")
    assert_equal("the ID after the restart", desktop.stat_path(f"{PHOTOS}/a.txt")["id"], file_id)

    nas.call_api("PUT", "folders", {"rule": "tag:last"}, path="/Last change")
    guide.run_step(nas, "hometree sync wait")
    nas.kill_process()
    guide.run_step(desktop, "hometree device retire nas")
    guide.run_step(desktop, "hometree volume remove nas/photos")
    shutil.rmtree(nas.home)
    wait_for_value("the root", lambda: sorted(desktop.list_names("/")), ["Devices", "Last change"])
    assert_equal(f"the status of {PHOTOS}", desktop.send_request("GET", "stat", path=PHOTOS)[0], 404)
    assert_equal("the files of the share", read_files(photos), TEXTS_BY_PATH)


run_guide_case(follow_guide)
