"""A file on one whole disk without birth times has one copy, also if a second host adds the disk without its marker.

Cause: equal inode hashes on two whole disks counted as a coincidence, and only the marker connected the volumes.
ext4 with 128-byte inodes has no birth times, like ntfs-3g. --control keeps the marker.
Found by: the review of the fixes for copies.
"""

import shutil
import subprocess

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file
from household import wait_for_convergence


def find_violation():
    with start_household("laptop", "desktop") as (root, laptop, desktop):
        image = root / "disk.img"
        subprocess.run(["mkfs.ext4", "-q", "-I", "128", image, "64M"], check=True, capture_output=True)
        with mount_file_system(root / "first", "-o", "loop", image) as disk:
            # Equal sizes make the laptop fingerprint the files before the disk leaves.
            write_file(disk / "first.raw", 10_000)
            write_file(disk / "second.raw", 10_000)
            laptop.add_volume(disk)
            laptop.wait_for_comparison()
        wait_for_convergence(laptop, desktop)
        with mount_file_system(root / "second", "-o", "loop", image) as disk:
            if not IS_CONTROL:
                shutil.rmtree(disk / ".hometree")
            desktop.add_volume(disk)
            desktop.wait_for_comparison()
            if (file_count := desktop.call_api("GET", "du")["file_count"]) != 2:
                return f"du counts {file_count} of 2 files"


enter_mount_namespace()
run_case(find_violation)
