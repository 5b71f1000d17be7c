"""A file that is indexed through an overlay and in its lower directory has one copy, and two after a copy-up.

Cause: with xino=on the overlay changes inode numbers, which was taken as proof of separate storage.
--control mounts with xino=off.
Found by: the developer of the content fixes, by reading the code.
"""

from disk_support import (
    IS_CONTROL,
    create_drive,
    enter_mount_namespace,
    mount_file_system,
    run_case,
    start_household,
    write_file,
)


def find_violation():
    with start_household("nas") as (root, nas), create_drive(root / "base") as lower, create_drive(root / "top") as top:
        for name in ("single.raw", "copied.raw"):
            write_file(lower / "photos" / name)
        for name in ("upper", "work"):
            (top / name).mkdir()
        options = f"lowerdir={lower},upperdir={top}/upper,workdir={top}/work,xino={'off' if IS_CONTROL else 'on'}"
        with mount_file_system(root / "merged", "-t", "overlay", "-o", options, "overlay") as merged:
            (merged / "photos/copied.raw").open("r+b").close()
            nas.add_volume(lower / "photos")
            nas.add_volume(merged)
            nas.wait_for_comparison()
            names = [group["entries"][0]["name"] for group in nas.call_api("GET", "duplicates")["groups"]]
            if names != ["copied.raw"]:
                return f"only copied.raw exists twice, and duplicates lists {names}"


enter_mount_namespace()
run_case(find_violation)
