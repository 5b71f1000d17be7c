"""A start corrects the storage in the fingerprints of an overlay or a pool, such as those of an earlier release.

Trigger: a copied-up file is hashed while the upper directory is not at the path that the mount names.
Cause: the storage was read only when a file was hashed.
--control leaves the upper directory at its path.
Found by: the developer of the fixes for copies, by reading the code.
"""

from disk_support import IS_CONTROL, create_drive, enter_mount_namespace, mount_file_system, run_case
from disk_support import start_household, write_file
from overlay_support import mount_overlay


def find_violation():
    with start_household("nas") as (root, nas), create_drive(root / "base") as lower, create_drive(root / "top") as top:
        write_file(lower / "photos/copied.raw")
        with mount_overlay(root, has_relative_paths=False):
            (root / "merged/photos/copied.raw").open("r+b").close()
            with mount_file_system(root / "photos", "--bind", top / "upper/photos"):
                upper = (top / "upper").rename(top / ("upper" if IS_CONTROL else "moved"))
                nas.add_volume(root / "photos")
                nas.add_volume(root / "merged")
                nas.wait_for_comparison()
                nas.stop_process()
                upper.rename(top / "upper")
                nas.start_process()
                nas.wait_for_comparison()
                if len(nas.search_paths("ext:raw")) != 1:
                    return "the entries are no longer compared"
                if nas.call_api("GET", "duplicates")["groups"]:
                    return "the upper file counts as two copies"


enter_mount_namespace()
run_case(find_violation)
