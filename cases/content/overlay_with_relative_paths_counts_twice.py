"""A file in an overlay and in its lower directory has one copy, also if the mount names that by a relative path.

Cause: the inode number that xino=on changes was corrected only through an accessible layer.
--control mounts with absolute paths.
Found by: the developer of the fixes for copies, by reading the code.
"""

from disk_support import IS_CONTROL, create_drive, enter_mount_namespace, run_case, start_household, write_file
from overlay_support import mount_overlay


def find_violation():
    with start_household("nas") as (root, nas), create_drive(root / "base") as lower, create_drive(root / "top"):
        for name in ("single.raw", "copied.raw"):
            write_file(lower / "photos" / name)
        with mount_overlay(root, has_relative_paths=not IS_CONTROL):
            (root / "merged/photos/copied.raw").open("r+b").close()
            nas.add_volume(lower / "photos")
            nas.add_volume(root / "merged")
            nas.wait_for_comparison()
            names = [group["entries"][0]["name"] for group in nas.call_api("GET", "duplicates")["groups"]]
            if names != ["copied.raw"]:
                return f"only copied.raw exists twice, and duplicates lists {names}"


enter_mount_namespace()
run_case(find_violation)
