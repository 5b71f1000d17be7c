"""Correcting the date in a photo's name corrects its capture date.

Promise: the date is "A day ... in the name. An mtime on that day is more precise, and replaces it" (docs/media.md).
Trigger: the corrected day is the day of the mtime. `--control` uses an mtime on another day. Cause:
CaptureDateReader.readDate returns null to select the mtime, and CaptureDatePass.recordDate takes null for "no date"
and keeps the old one.

Found by: the independent test of everyday use, on bf24f69.
"""

# Expected failure: '2019-06-14 party.jpg' has taken

import os
import sys

from household import run_case, start_household

MODIFIED_SECONDS = 1_560_513_600 + (30 * 86_400 if "--control" in sys.argv else 0)  # 2019-06-14T12:00:00Z


def find_violation():
    os.environ["TZ"] = "UTC"
    with start_household("laptop") as (root, laptop):
        (root / "pictures").mkdir()
        path = root / "pictures/2018-06-14 party.jpg"
        path.write_bytes(b"\xff\xd8\xff\xd9")
        os.utime(path, (MODIFIED_SECONDS, MODIFIED_SECONDS))
        laptop.add_volume(root / "pictures")
        path.rename(path.with_name("2019-06-14 party.jpg"))
        laptop.rescan_volumes()
        entry = laptop.stat_path("/Devices/laptop/pictures/2019-06-14 party.jpg")
        if entry["taken"].startswith("2019-06-14"):
            return None
        return f"'2019-06-14 party.jpg' has taken {entry['taken']} from {entry['taken_source']!r}, expected 2019-06-14"


run_case(find_violation)
