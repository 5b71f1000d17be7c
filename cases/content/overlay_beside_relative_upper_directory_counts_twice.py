"""A copied-up file that is indexed through an overlay and in its upper directory has one copy.

Cause: the overlay reports the lower file's inode number, and a relative path does not locate the upper directory.
--control mounts with absolute paths.
Found by: the developer of the fixes for copies, by reading the code.
"""

from disk_support import IS_CONTROL, create_drive, enter_mount_namespace, run_case, start_household, write_file
from overlay_support import mount_overlay


def find_violation():
    with start_household("nas") as (root, nas), create_drive(root / "base") as lower, create_drive(root / "top") as top:
        write_file(lower / "photos/copied.raw")
        with mount_overlay(root, has_relative_paths=not IS_CONTROL):
            (root / "merged/photos/copied.raw").open("r+b").close()
            nas.add_volume(top / "upper/photos")
            nas.add_volume(root / "merged")
            nas.wait_for_comparison()
            if nas.call_api("GET", "duplicates")["groups"]:
                return "the upper file counts as two copies"


enter_mount_namespace()
run_case(find_violation)
