"""On exFAT, two concurrent PUTs of "a.jpg" and "A.jpg" leave two files in the tree and one on the disk.

Promise (docs/uploads.md, UPL1, UPL4, P4): an acknowledged change is in the next listing, a replaced file keeps its ID,
and the tree matches the disk.

Trigger: the second PUT starts before the first is recorded, as with rclone's parallel transfers or two phones. The
replaced file stays listed, with its SHA-256, until the next full scan. `--control` sends one after the other.

Cause (inferred): FileCommitter.planReplacement finds the existing file through the file system, which ignores case, but
its record by the exact name. The scanner examines only the new spelling, and the old one still resolves on the disk.
"""
# Expected failure: expected the tree to list the disk's ['A.jpg']

import os

from household import wait_until
from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, list_disk_files, mount_exfat_image, require_webdav, send_webdav, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture, mount_exfat_image(fixture))

    def generate_body():
        yield b"the second "
        if not IS_CONTROL:
            wait_until(lambda: list(root.glob(".hometree/staging/*")))
            require_webdav(nas, "PUT", "a.jpg", b"the first photo")
        yield b"photo"

    if IS_CONTROL:
        require_webdav(nas, "PUT", "a.jpg", b"the first photo")
    send_webdav(nas, "PUT", "A.jpg", generate_body())
    if not wait_until(lambda: len(nas.list_names(VOLUME)) == len(list_disk_files(root)) > 0, 30):
        disk_names = [name for name in os.listdir(root) if name != ".hometree"]
        return f"expected the tree to list the disk's {disk_names}; after 30 s it lists {nas.list_names(VOLUME)}"


run_case(find_violation)
