"""Within 60 s a tag follows a file to another volume, whatever other files were saved before.

Trigger: 10,000 tagged files of one size, like uncompressed scans, were each saved once by renaming a temporary
file, and the device restarts. The control gives each file its own size. Cause: ReplacedContentMatcher.matchContent
reads every file that ever had the replaced size, for each such member and in every full round. The quadratic round
holds the lock of IdentityMatcher, so other matches and `rescan` wait.

Found by: the independent test of scale and limits, on bf24f69.
"""

import os
import shutil
import time

from household import run_case, start_household, wait_until
from scale_support import IS_CONTROL, add_tags, list_entries

FILE_COUNT = 10_000
TIMEOUT_S = 60


def find_violation():
    with start_household("nas", heap_size="1g") as (root, nas):

        def save_scans(size, modified_s):
            for index in range(FILE_COUNT):
                (root / "temporary").write_bytes(os.urandom(8))
                os.truncate(root / "temporary", size + index * IS_CONTROL)
                os.utime(root / "temporary", (modified_s + 10 * index,) * 2)
                os.renames(root / "temporary", root / f"home/scans{index // 100}/scan{index}.tif")

        def has_tag_followed():
            return [entry["path"] for entry in list_entries(nas, "search", rule="tag:tax")] == [
                "/Devices/nas/archive/return.pdf"
            ]

        save_scans(20_000, 1_000_000_000)
        (root / "home/return.pdf").write_bytes(os.urandom(1000))
        nas.add_volume(root / "home")
        nas.add_volume(root / "archive")
        nas.edit_entry("/Devices/nas/home/return.pdf", add_tags=["tax"])
        add_tags(nas, [entry["id"] for entry in list_entries(nas, "search", rule="ext:tif show:copies")], ["slides"])
        nas.rescan_volumes()
        time.sleep(10)
        wait_until(lambda: not nas.call_api("GET", "status")["comparing"], 300)
        save_scans(40_000, 1_100_000_000)
        wait_until(lambda: nas.call_api("GET", "search", rule="size:>=40000 show:copies")["total_count"] == FILE_COUNT)
        time.sleep(10)
        nas.kill_process()
        nas.start_process()  # A start always runs a full round.
        time.sleep(5)
        shutil.move(root / "home/return.pdf", root / "archive/return.pdf")
        start_s = time.monotonic()
        if wait_until(has_tag_followed, TIMEOUT_S):
            print(f"the tag followed after {time.monotonic() - start_s:.1f} s")
            return None
        return (
            f"{TIMEOUT_S} s after its move, return.pdf has the tags "
            f"{nas.stat_path('/Devices/nas/archive/return.pdf')['tags']}"
        )


run_case(find_violation)
