"""A3 and IDN2: the edit of a device that was away appears on the existing entry, in any order and at any time.

A laptop that is offline gives a file its first tag. Meanwhile the NAS's file is saved and then moved to another volume,
and each step is scanned. Other edits then make the NAS compact its index. After the sync the file has no tag, which
stays listed as missing. --control omits the other edits.

Cause: a file without annotations leaves a bare tombstone, and the laptop's anchor has the size and mtime from before
the save. EntryHistory.findLastObservation finds the later ones only in superseded rows, which a compaction removes.
A rename in place of the save has the same result.
"""
# Expected failure: the moved file has no tag

import shutil

from core_support import IS_CONTROL, count_log_lines, create_volume, pause_sync
from household import run_case, start_household, wait_for_convergence, wait_until

TIMEOUT_S = 60 if IS_CONTROL else 10


def edit_until_compaction(device, file_id):
    for _ in range(4):
        edits = [{"id": file_id, "set": {"rating": index % 5}} for index in range(10_000)]
        device.call_api("POST", "edits", {"edits": edits})
    if not wait_until(lambda: count_log_lines(device, "compacted the index"), 120):
        raise RuntimeError(f"{device.name} did not compact its index within 120 s")


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        create_volume(nas, root / "work", ["report.txt"])
        other_id = create_volume(nas, root / "archive", ["other.pdf"])["other.pdf"]
        wait_for_convergence(nas, laptop)

        with pause_sync(laptop, nas):
            laptop.edit_entry("/Devices/nas/work/report.txt", add_tags=["tax"])
            (root / "work" / "report.txt").write_text("the final report")
            nas.rescan_volumes()
            shutil.copy2(root / "work" / "report.txt", root / "archive")
            (root / "work" / "report.txt").unlink()
            nas.rescan_volumes()
            if not IS_CONTROL:
                edit_until_compaction(nas, other_id)

        if not wait_until(lambda: nas.stat_path("/Devices/nas/archive/report.txt")["tags"], TIMEOUT_S):
            paths = [entry["last_path"] for entry in nas.call_api("GET", "missing")["entries"]]
            return f"the moved file has no tag after a compaction; missing lists {paths}"


run_case(find_violation)
