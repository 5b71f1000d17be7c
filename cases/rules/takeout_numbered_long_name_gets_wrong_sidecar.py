"""A numbered Google Takeout photo with a truncated name gets the date of its own sidecar, not that of the first photo.

Promise: the date is that in "A Google Takeout JSON file" (docs/media.md). Trigger: the stem has 47 characters, so
the sidecars are its first 46 plus `.json` and `(1).json`. `--control` uses a short stem. Cause: Sidecars.listNames
first truncates the whole media name, which drops `(1)` and names the first photo's sidecar; the first date wins.

Found by: the independent test of everyday use, on bf24f69.
"""

# Expected failure: the photo numbered (1) has taken

import calendar
import json
import sys

from household import run_case, start_household

STEM = "Anniversary" if "--control" in sys.argv else "Golden wedding anniversary of the grandparents_"


def find_violation():
    with start_household("laptop") as (root, laptop):
        (root / "takeout").mkdir()
        for counter, year in (("", 2001), ("(1)", 2002)):
            (root / "takeout" / f"{STEM}{counter}.jpg").write_bytes(b"\xff\xd8\xff\xd9" + counter.encode())
            sidecar = {"photoTakenTime": {"timestamp": str(calendar.timegm((year, 6, 14, 12, 0, 0)))}}
            (root / "takeout" / f"{(STEM + '.jpg')[:46]}{counter}.json").write_text(json.dumps(sidecar))
        laptop.add_volume(root / "takeout")
        taken = laptop.stat_path(f"/Devices/laptop/takeout/{STEM}(1).jpg")["taken"]
        return None if taken.startswith("2002") else f"the photo numbered (1) has taken {taken}, expected the year 2002"


run_case(find_violation)
