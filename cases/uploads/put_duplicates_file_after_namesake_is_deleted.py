"""Repeating a `put` adds a second copy of "NAME (2).EXT" once "NAME.EXT" has been deleted or moved.

Promise (docs/uploads.md#from-a-computer, UPL2): if the host has the same content under that name with a suffix,
nothing is sent or added, so repeating a command is safe.

Trigger: two cameras have uploaded IMG_1.JPG, and the first one's photo is then moved elsewhere. `--control` leaves it.

Cause (confirmed): FileNames.listCandidates stops at the first free name, and never looks at later suffixes.
"""
# Expected failure: expected ['IMG_1 (2).JPG', 'beach.jpg'] after a repeated put

import os

from network_support import IS_CONTROL, run_case
from phone_support import write_files
from uploads_support import VOLUME, list_disk_files, require_webdav, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    for camera in ("first", "second"):
        write_files(fixture.root / camera, {"IMG_1.JPG": os.urandom(100_000)})
        nas.run_cli("put", fixture.root / camera / "IMG_1.JPG", VOLUME)
    if not IS_CONTROL:
        require_webdav(nas, "MOVE", "IMG_1.JPG", destination="beach.jpg")
    expected_names = list_disk_files(root)
    nas.run_cli("put", fixture.root / "second/IMG_1.JPG", VOLUME)
    if (names := list_disk_files(root)) != expected_names:
        return f"expected {expected_names} after a repeated put; got {names}"


run_case(find_violation)
