"""In the mount, ".." of a moved directory is its present parent, also if it is the first call after the move.

The new parent is listed first, so the kernel has a second node for the directory. --control moves nothing.

Found by: the review of the fixes for content.
"""

import os
import time
from pathlib import Path

from client_support import IS_CONTROL, mount_tree
from disk_support import write_file
from household import run_case, start_household

ATTRIBUTE_TIMEOUT_S = 0.1


def list_parent(descriptor: int, path: str) -> list[str]:
    parent_descriptor = os.open(path, os.O_RDONLY, dir_fd=descriptor)
    try:
        return sorted(os.listdir(parent_descriptor))
    finally:
        os.close(parent_descriptor)


def check_parents(descriptor: int, expected: dict[str, list[str]]) -> str | None:
    for path, expected_names in expected.items():
        if (names := list_parent(descriptor, path)) != expected_names:
            return f'"{path}" lists {names} instead of {expected_names}'
    return None


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        disk: Path = root / "disk"
        for name in "inbox/trip/day/beach.txt", "archivé $x/other.txt":
            write_file(disk / name)
        nas.add_volume(disk)
        with mount_tree(nas, root / "mount") as mount_point:
            descriptor = os.open(mount_point / "Devices/nas/disk/inbox/trip/day", os.O_PATH)
            try:
                if IS_CONTROL:
                    return check_parents(descriptor, {"..": ["day"], "../..": ["trip"]})
                (disk / "inbox/trip").rename(disk / "archivé $x/italy")
                nas.rescan_volumes()
                time.sleep(ATTRIBUTE_TIMEOUT_S)
                os.listdir(mount_point / "Devices/nas/disk/archivé $x")
                if violation := check_parents(descriptor, {"../..": ["italy", "other.txt"], "..": ["day"]}):
                    return violation
                (disk / "archivé $x/italy/day").rename(disk / "inbox/day")
                (disk / "archivé $x/italy").rmdir()
                write_file(disk / "inbox/new.txt")
                nas.rescan_volumes()
                time.sleep(ATTRIBUTE_TIMEOUT_S)
                return check_parents(descriptor, {"..": ["day", "new.txt"]})
            finally:
                os.close(descriptor)


run_case(find_violation)
