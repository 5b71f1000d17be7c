"""A directory that is open below an album in the mount lists no hidden file after the album is renamed.

DirectoryPaths found the directory again at its canonical path, where hidden files are listed. --control omits the
rename.

Found by: the independent test of the clients.
"""

import os

from client_support import IS_CONTROL, mount_tree
from household import run_case, start_household


def find_violation():
    with start_household("nas") as (root, nas):
        (root / "disk/trip").mkdir(parents=True)
        for name in "visible.txt", "hidden.txt":
            (root / "disk/trip" / name).write_text(name)
        nas.add_volume(root / "disk")
        nas.run_cli("set", "/Devices/nas/disk/trip/hidden.txt", "hidden=true")
        nas.run_cli("folder", "create", "/Album")
        nas.run_cli("folder", "link", "/Album", "/Devices/nas/disk/trip")
        with mount_tree(nas, root / "mount") as mount_point:
            descriptor = os.open(mount_point / "Album/trip", os.O_RDONLY)
            if not IS_CONTROL:
                nas.run_cli("folder", "move", "/Album", "/Renamed")
            names = os.listdir(descriptor)
            os.close(descriptor)
        if names != ["visible.txt"]:
            return f"the open directory lists {names}"


run_case(find_violation)
