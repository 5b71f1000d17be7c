"""A power loss needs no action, and only an old copy of a disk becomes `old_copy`.

A NAS with a mergerfs pool loses power just after a scan (within 5 s on ext4, 30 s on XFS). Every user file is durable.
After the restart the only copy of the volume is `old_copy`, and is not scanned until a person runs `volume accept`.
Cause: DirectoryFileSystem.writeMarker renames the marker and syncs its directory. mergerfs does not implement fsyncdir,
which the kernel reports as a success, so the replica's position is durable and the rename is not.
--control has the same power loss with the volume directly on the disk.
"""

import contextlib
import fcntl
import os
import struct
import subprocess

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file
from household import wait_for_convergence

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


@contextlib.contextmanager
def mount_share(root):
    """Mounts the image and its pool, and returns the volume's directory."""
    # The long commit interval replaces the timing of the power loss.
    with mount_file_system(root / "disk", "-o", "loop,commit=300", root / "disk.img") as disk:
        pool = root / "pool"
        pool.mkdir(exist_ok=True)
        subprocess.run(["mergerfs", "-o", "minfreespace=1M", disk, pool], check=True)
        try:
            yield (disk if IS_CONTROL else pool) / "photos"
        finally:
            subprocess.run(["umount", "--lazy", pool], check=True)


def discard_unsynced_writes(mount_point):
    if not mount_point.is_mount():
        raise RuntimeError(f"{mount_point} is not the image's mount point")
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def find_violation():
    with start_household("nas") as (root, nas):
        subprocess.run(["mkfs.ext4", "-q", root / "disk.img", "64M"], check=True, capture_output=True)
        with mount_share(root) as share:
            write_file(share / "first.txt")
            nas.add_volume(share)
            nas.stop_process()
            write_file(share / "second.txt")
            subprocess.run(["sync", "--file-system", root / "disk"], check=True)
            nas.start_process()
            wait_for_convergence(nas)
            nas.rescan_volumes()
            nas.kill_process()
            discard_unsynced_writes(root / "disk")
        # A new inode gets a new loop device, even if the lazy unmount is incomplete.
        subprocess.run(["cp", root / "disk.img", root / "copy.img"], check=True)
        (root / "copy.img").rename(root / "disk.img")
        with mount_share(root) as share:
            write_file(share / "third.txt")
            nas.start_process()
            wait_for_convergence(nas)
            nas.rescan_volumes()
            names = nas.list_names("/Devices/nas/photos")
            if names != ["first.txt", "second.txt", "third.txt"]:
                state = nas.call_api("GET", "status")["volumes"][0]["state"]
                status, _ = nas.send_request("GET", "content", path="/Devices/nas/photos/first.txt")
                return f"after the power loss the volume is {state}, lists {names}, and a read returns {status}"


enter_mount_namespace()
run_case(find_violation)
