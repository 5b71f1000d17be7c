"""The page says where a photo is that a phone's upload directory already has (UPL1, docs/uploads.md#from-the-page).

Trigger: a phone uploads a photo into "Trip" that is already in "Camera", beside it. Nothing is added, so the panel must
name "Camera" and not "Trip". `--control` picks a new photo.

Cause: the panel showed only "already there" and the chosen directory.
"""

import os

from network_support import IS_CONTROL, run_case
from phone_support import start_phone, write_files
from uploads_support import VOLUME, list_disk_files, pick_file, require_webdav, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    content = os.urandom(200_000)
    write_files(fixture.root, {"picked/photo.jpg": content})
    for directory in ("Ana", "Ana/Camera", "Ana/Trip"):
        require_webdav(nas, "MKCOL", directory)
    require_webdav(nas, "PUT", "Ana/Camera/photo.jpg", b"another photo" if IS_CONTROL else content)
    with start_phone(fixture.root, nas, upload=f"{VOLUME}/Ana") as phone:
        phone.open_view("files", path=f"{VOLUME}/Ana/Trip")
        pick_file(phone, fixture.root / "picked/photo.jpg")
        phone.wait_for_text("#uploads", "Close")
        text = phone.get_text("#uploads")
    directories = [os.path.dirname(name) for name in list_disk_files(root) if (root / name).read_bytes() == content]
    if not directories or any((name in text) != (name in directories) for name in ("Ana/Camera", "Ana/Trip")):
        return f"expected the panel to name only {directories}; it shows {text!r}"


run_case(find_violation)
