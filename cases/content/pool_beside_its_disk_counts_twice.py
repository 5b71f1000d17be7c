"""A file that is indexed through a mergerfs pool and through the pool's disk has one copy.

Cause: only equal inode hashes joined the two. A move between the disks outdates the pool's, and exFAT has none.
--control moves nothing and has only ext4 disks.
Found by: the independent test of the mount.
"""

import contextlib
import shutil
import subprocess

from client_support import require
from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file
from household import wait_until


def find_violation():
    with start_household("nas") as (root, nas), contextlib.ExitStack() as stack:
        disks = []
        for index, type_name in enumerate(["ext4", "ext4", "ext4" if IS_CONTROL else "exfat"]):
            image = root / f"disk{index}.img"
            subprocess.run(["truncate", "--size=64M", image], check=True)
            subprocess.run([f"mkfs.{type_name}", image], check=True, capture_output=True)
            options = ["-t", type_name.replace("exfat", "exfat-fuse"), "-o", "loop", image]
            disks.append(stack.enter_context(mount_file_system(root / f"disk{index}", *options)))
        for disk, name in zip(disks, ["moved.mkv", "other.mkv", "on-exfat.mkv"]):
            write_file(disk / "media" / name)
        pool = root / "pool"
        pool.mkdir()
        subprocess.run(["mergerfs", "-o", "minfreespace=1M", ":".join(map(str, disks)), pool], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", pool])
        for directory in [pool / "media", *disks]:
            nas.add_volume(directory)
        nas.wait_for_comparison()
        nas.rescan_volumes()
        if not IS_CONTROL:
            shutil.move(disks[0] / "media" / "moved.mkv", disks[1] / "media")
            require(wait_until(lambda: "/Devices/nas/disk1/media/moved.mkv" in nas.search_paths("ext:mkv")), "no move")
        nas.wait_for_comparison()
        if nas.call_api("GET", "duplicates")["groups"]:
            return f"each file exists once, and duplicates says: {' '.join(nas.run_cli('duplicates').stdout.split())}"


enter_mount_namespace()
run_case(find_violation)
