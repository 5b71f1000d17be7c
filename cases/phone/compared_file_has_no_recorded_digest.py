"""A phone can get the digest of a file that was compared in full, which lets it keep a moved pinned file.

Trigger: the file was hashed only as a possible copy.
Cause: `GET /v1/digest` ignored fingerprints. --control requests the digest first.
Found by: the review of the fix for moved pinned files.
"""

import hashlib
import shutil

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_until

PATH = "/Devices/nas/disk/form"


def find_violation():
    with start_household("nas") as (root, nas):
        write_file(root / "disk/form", 5000)
        shutil.copytree(root / "disk", root / "backup")
        nas.add_volume(root / "disk")
        nas.add_volume(root / "backup")
        require(wait_until(lambda: nas.stat_path(PATH)["copy_count"] == 2), "the copies were not compared within 60 s")
        if IS_CONTROL:
            nas.call_api("POST", "digest", path=PATH)
        digest = nas.call_api("GET", "digest", path=PATH)["sha256"]
        if digest != hashlib.sha256((root / "disk/form").read_bytes()).hexdigest():
            return f"the compared file has the digest {digest}"


run_case(find_violation)
