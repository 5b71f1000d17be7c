"""A copied-up file that is indexed through an overlay and in its upper directory has one copy.

A copy that was created in the overlay still counts.
Cause: the overlay reports the lower file's inode number, and a relative or outdated path located no upper directory.
--control mounts with absolute paths, and does not rename the upper directory.
Found by: the developer of the fixes for copies, by reading the code.
"""

import shutil

from disk_support import IS_CONTROL, create_drive, enter_mount_namespace, run_case, start_household, write_file
from overlay_support import mount_overlay


def find_violation(is_upper_renamed):
    with start_household("nas") as (root, nas), create_drive(root / "base") as lower, create_drive(root / "top") as top:
        write_file(lower / "photos/copied.raw")
        with mount_overlay(root, has_relative_paths=not IS_CONTROL):
            (root / "merged/photos/copied.raw").open("r+b").close()
            upper = (top / "upper").rename(top / "renamed") if is_upper_renamed else top / "upper"
            nas.add_volume(upper / "photos")
            nas.add_volume(root / "merged")
            nas.wait_for_comparison()
            if nas.call_api("GET", "duplicates")["groups"]:
                return "the upper file counts as two copies"
            write_file(root / "disk/original.raw", 5000)
            shutil.copy2(root / "disk/original.raw", root / "merged")
            nas.add_volume(root / "disk")
            nas.wait_for_comparison()
            if nas.stat_path("/Devices/nas/disk/original.raw")["copy_count"] != 2:
                return "a copy that was created in the overlay does not count"


enter_mount_namespace()
run_case(lambda: find_violation(is_upper_renamed=False) or find_violation(is_upper_renamed=not IS_CONTROL))
