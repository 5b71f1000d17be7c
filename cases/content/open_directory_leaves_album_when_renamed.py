"""A directory that is open below an album in the mount lists no hidden file after it is renamed or moved on its disk.

DirectoryPaths tried only the old name below the parent, and then the canonical path. --control omits the renames.

Found by: the review of the fixes for content.
"""

import os

from client_support import IS_CONTROL, mount_tree
from disk_support import write_file
from household import run_case, start_household


def find_violation():
    with start_household("nas") as (root, nas):
        for name in "day/visible.txt", "day/hidden.txt", "week/other.txt":
            write_file(root / "disk/trip" / name)
        nas.add_volume(root / "disk")
        nas.run_cli("set", "/Devices/nas/disk/trip/day/hidden.txt", "hidden=true")
        nas.run_cli("folder", "create", "/Album")
        nas.run_cli("folder", "link", "/Album", "/Devices/nas/disk/trip")
        renames = [("trip", "italy"), ("italy/day", "italy/week/monday"), ("italy/week/monday", "italy/first")]
        listings = {}
        with mount_tree(nas, root / "mount") as mount_point:
            descriptor = os.open(mount_point / "Album/trip/day", os.O_RDONLY)
            for old_path, new_path in renames:
                if not IS_CONTROL:
                    (root / "disk" / old_path).rename(root / "disk" / new_path)
                nas.rescan_volumes()
                listings[new_path] = os.listdir(descriptor)
            os.close(descriptor)
        if any(names != ["visible.txt"] for names in listings.values()):
            return f"the open directory lists {listings}"


run_case(find_violation)
