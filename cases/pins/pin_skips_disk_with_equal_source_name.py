"""Pinned files on any disk but that of the state directory are copied, "because it may stay behind".

Trigger: the state directory and the volume are on two file systems whose mount sources have the same name, as all
mounts of tmpfs, of overlayfs and of many FUSE programs have.
Cause: CacheDirectory.isOnSameDisk compares FileStore.name(). --control gives the second source another name.
"""
from client_support import IS_CONTROL, move_state_to_small_disk, wait_for_ready_pins
from disk_support import enter_mount_namespace, mount_file_system, write_file
from household import run_case, start_household


def find_violation():
    with start_household("laptop") as (root, laptop), move_state_to_small_disk(laptop, root / "internal"):
        source_name = "external-disk" if IS_CONTROL else "state-disk"
        with mount_file_system(root / "external", "-t", "tmpfs", source_name) as mount_point:
            write_file(mount_point / "film.bin")
            laptop.add_volume(mount_point)
            laptop.run_cli("pin", "/Devices/laptop/external")
            wait_for_ready_pins(laptop)
        status, _ = laptop.send_request("GET", "content", path="/Devices/laptop/external/film.bin")
        if status != 200:
            return f"the pin was ready, and its file gets {status} without the drive"


enter_mount_namespace()
run_case(find_violation)
