"""A file on one exFAT disk has one copy, also if one device indexes a directory of it and another the whole disk.

exFAT has no inode identity, so only the markers around a file tell that two volumes may be one disk.
--reverse adds the disk first and the directory second. --read-only adds the whole write-protected disk on both devices,
so that there is no marker. --control uses ext4.

Found by: the independent test of the mount.
"""

import subprocess
import sys

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file
from household import wait_for_convergence, wait_until


def find_violation():
    with start_household("laptop", "desktop") as (root, laptop, desktop):
        image = root / "disk.img"
        subprocess.run(["truncate", "--size=32M", image], check=True)
        subprocess.run(["mkfs.ext4" if IS_CONTROL else "mkfs.exfat", image], check=True, capture_output=True)
        type_arguments = ["-t", "ext4" if IS_CONTROL else "exfat-fuse"]
        with mount_file_system(root / "camera", *type_arguments, "-o", "loop", image) as disk:
            write_file(disk / "Photos" / "wedding.raw")
        options, directories = "loop", ["Photos", "."]
        if "--reverse" in sys.argv:
            directories.reverse()
        if "--read-only" in sys.argv:
            options, directories = "loop,ro", [".", "."]
        with mount_file_system(root / "usb", *type_arguments, "-o", options, image) as disk:
            laptop.add_volume(disk / directories[0])
            wait_for_convergence(laptop, desktop)
        with mount_file_system(root / "drive", *type_arguments, "-o", options, image) as disk:
            desktop.add_volume(disk / directories[1])
            desktop.wait_for_comparison()
            wait_for_convergence(laptop, desktop)
        with mount_file_system(root / "usb", *type_arguments, "-o", options, image):  # The disk returns to the laptop.
            wait_until(lambda: laptop.call_api("GET", "duplicates")["groups"], 30)
            for group in laptop.call_api("GET", "duplicates")["groups"]:
                report = laptop.run_cli("whereis", group["entries"][0]["path"]).stdout
                return f"one file on one disk is reported as: {' '.join(report.split())}"


enter_mount_namespace()
run_case(find_violation)
