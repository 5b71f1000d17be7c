"""In the mount, ".." of an open directory is its present parent.

The kernel resolves ".." from its own cache, without a request. --control renames the directory within its parent.

Found by: the review of the fixes for content.
"""

import os

from client_support import IS_CONTROL, mount_tree
from disk_support import write_file
from household import run_case, start_household


def find_violation():
    with start_household("nas") as (root, nas):
        for name in "inbox/trip/beach.txt", "archive/other.txt":
            write_file(root / "disk" / name)
        nas.add_volume(root / "disk")
        with mount_tree(nas, root / "mount") as mount_point:
            descriptor = os.open(mount_point / "Devices/nas/disk/inbox/trip", os.O_RDONLY)
            (root / "disk/inbox/trip").rename(root / "disk" / ("inbox" if IS_CONTROL else "archive") / "italy")
            nas.rescan_volumes()
            names = os.listdir(descriptor)
            parent_descriptor = os.open("..", os.O_RDONLY, dir_fd=descriptor)
            parent_names = os.listdir(parent_descriptor)
            os.close(parent_descriptor)
            os.close(descriptor)
        if names != ["beach.txt"]:
            return f"the open directory lists {names}"
        if "italy" not in parent_names:
            return f'".." is the former parent, and lists {parent_names}'


run_case(find_violation)
