"""A renamed file keeps its ID and its tag, also in a rotating backup of hard links.

Trigger: 17 snapshots in the style of `cp -al`, of which the newest 3 are retained. The control makes 16. Cause:
BaselineTable.setBaseline indexes at most MAX_IDENTITY_MATCHES (16) records per inode, and deleted records keep
their slots. MoveDetector.findSource therefore never finds the 17th record. The rename becomes a deletion and a new
ID, and MatchRound.matchInode gives the tag to the indexed links, which are in other snapshots.

Found by: the independent test of scale and limits, on bf24f69.
"""

# Expected failure: the renamed file has ID

import os
import shutil
import time

from household import run_case, start_household
from scale_support import IS_CONTROL, list_entries

SNAPSHOT_COUNT = 16 if IS_CONTROL else 17
RETAINED_COUNT = 3


def find_violation():
    with start_household("nas") as (root, nas):
        volume = root / "backup"
        (volume / "day1").mkdir(parents=True)
        (volume / "day1/scan.pdf").write_bytes(os.urandom(1000))
        nas.add_volume(volume)
        for day in range(2, SNAPSHOT_COUNT + 1):
            shutil.copytree(volume / f"day{day - 1}", volume / f"day{day}", copy_function=os.link)
            nas.rescan_volumes()
            if day > RETAINED_COUNT:
                shutil.rmtree(volume / f"day{day - RETAINED_COUNT}")
                nas.rescan_volumes()
        newest = f"day{SNAPSHOT_COUNT}"
        old_path, new_path = (f"/Devices/nas/backup/{newest}/{name}" for name in ("scan.pdf", "invoice.pdf"))
        nas.edit_entry(old_path, add_tags=["tax"])
        old_id = nas.stat_path(old_path)["id"]
        time.sleep(2)
        (volume / newest / "scan.pdf").rename(volume / newest / "invoice.pdf")
        nas.rescan_volumes()
        time.sleep(5)
        nas.rescan_volumes()
        renamed = nas.stat_path(new_path)
        tagged_paths = [
            entry["path"]
            for entry in list_entries(nas, "search", rule="ext:pdf show:copies")
            if nas.stat_path(entry["path"])["tags"]
        ]
        if renamed["id"] != old_id or renamed["tags"] != ["tax"]:
            return (
                f"the renamed file has ID {renamed['id']} and tags {renamed['tags']}, expected {old_id} and ['tax']; "
                f"tagged: {tagged_paths}; missing: {len(list_entries(nas, 'missing'))}"
            )
        return None


run_case(find_violation)
