"""With the directory of one copy of the store unreadable, every edit is refused, also after a restart.

Promise: docs/operations.md: if one copy of the store is damaged, or one of its files is missing or unreadable, it is
replaced from the other, and no peer is needed.
Trigger: ext4 loses the inode of `store-mirror/`, so that stat, rename and rmdir of it fail with EUCLEAN.
Cause: RocksStoreCopy.replaceStore can put the new copy only at the damaged path, and MirroredKeyValueStore refuses
each write until both copies take it.
--control damages the inode of `store-mirror/CURRENT` instead.
"""

import subprocess

from household import wait_until
from network_support import enter_private_mount_namespace, run_command
from operator_support import IS_CONTROL, Household, run_case

PATH = "/Devices/laptop/docs/file-0.txt"


def find_violation():
    enter_private_mount_namespace()
    with Household() as household:
        image_path, mount_point = household.root / "disk.img", household.root / "disk"
        mount_point.mkdir()
        run_command("truncate", "--size=400M", image_path)
        run_command("mkfs.ext4", "-q", image_path)
        run_command("mount", "-o", "loop", image_path, mount_point)
        household.callback(subprocess.run, ["umount", "--lazy", mount_point])
        laptop = household.add_device("disk/laptop", device_name="laptop")
        laptop.add_volume(household.create_files("docs", 1))
        laptop.edit_entry(PATH, set={"note": "before"})
        laptop.stop_process()

        mirror_directory = laptop.home / "store-mirror"
        inode = (mirror_directory / "CURRENT" if IS_CONTROL else mirror_directory).stat().st_ino
        run_command("umount", mount_point)
        run_command("debugfs", "-w", "-R", f"clri <{inode}>", image_path)
        run_command("mount", "-o", "loop", image_path, mount_point)
        laptop.start_process()
        laptop.wait_until_ready()

        body = {"edits": [{"id": laptop.stat_path(PATH)["id"], "set": {"note": "after"}}]}
        if not wait_until(lambda: laptop.send_request("POST", "edits", body)[0] == 200, 10):
            return f"the device refuses edits beside an intact copy: {laptop.send_request('POST', 'edits', body)}"
        if not wait_until(lambda: "one copy of the store was damaged" in str(laptop.get_status()["errors"])):
            return f"expected a warning about the damaged copy, got {laptop.get_status()['errors']}"


run_case(find_violation)
