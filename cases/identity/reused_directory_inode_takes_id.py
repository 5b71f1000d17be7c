"""A copy of a directory that has left its volume does not get its ID by reusing its inode number.

Cause: ext4 with 128-byte inodes has no birth times, so only the inode's generation tells the two apart.
--control uses 256-byte inodes.
Found by: the simulator.
"""

import shutil

from disk_support import mount_file_system, write_file
from network_support import IS_CONTROL, Fixture, enter_private_mount_namespace, run_case, run_command


def find_violation(fixture: Fixture) -> str | None:
    enter_private_mount_namespace()
    image = fixture.root / "ext4.img"
    run_command("truncate", "--size=32M", image)
    run_command("mkfs.ext4", "-q", "-I", "256" if IS_CONTROL else "128", image)
    disk = fixture.enter_context(mount_file_system(fixture.root / "disk", "-o", "loop", image))
    original, copy = disk / "photos/2019/trip", disk / "photos/2019/copy"
    write_file(original / "beach.jpg")
    nas = fixture.start_device("nas")
    nas.add_volume(disk / "photos")
    original_id = nas.call_api("GET", "stat", path="/Devices/nas/photos/2019/trip")["id"]
    inode_number = original.stat().st_ino
    nas.kill_process()

    shutil.copytree(shutil.move(original, fixture.root), copy)
    if copy.stat().st_ino != inode_number:
        raise RuntimeError(f"the copy did not reuse inode {inode_number}")
    nas.start_process()
    nas.rescan_volumes()
    if nas.call_api("GET", "stat", path="/Devices/nas/photos/2019/copy")["id"] == original_id:
        return "the copy has the ID of the directory that left"

    copy_id = nas.call_api("GET", "stat", path="/Devices/nas/photos/2019/copy")["id"]
    nas.kill_process()
    renamed = copy.rename(copy.with_name("renamed"))
    (renamed / "beach.jpg").unlink()
    write_file(renamed / "hotel.jpg")
    nas.start_process()
    nas.rescan_volumes()
    if nas.call_api("GET", "stat", path="/Devices/nas/photos/2019/renamed")["id"] != copy_id:
        return "a renamed directory with other files lost its ID"
    return None


run_case(find_violation)
