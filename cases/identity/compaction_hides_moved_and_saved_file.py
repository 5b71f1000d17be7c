"""A3 and IDN2: an annotation follows a moved file that was saved since, in any order of arrival and at any time.

A tagged file is moved from the NAS to a laptop that is offline, with its name and mtime. The laptop scans it, and it is
saved once. Other edits then make the laptop compact its index. After the sync the file has no tag, which stays listed
as missing. --control omits the other edits.

Cause: ChangeTracker.findCandidateRecords indexes the size of each row's winner. The size with which the file arrived
is still in its history, but a compaction removes the row of that revision, so the file is no candidate.
"""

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
        create_volume(nas, root / "shared", ["thesis.txt"])
        other_id = create_volume(laptop, root / "docs", ["other.pdf"])["other.pdf"]
        nas.edit_entry("/Devices/nas/shared/thesis.txt", add_tags=["university"])
        wait_for_convergence(nas, laptop)

        with pause_sync(laptop, nas):
            shutil.copy2(root / "shared" / "thesis.txt", root / "docs")
            (root / "shared" / "thesis.txt").unlink()
            nas.rescan_volumes()
            laptop.rescan_volumes()
            (root / "docs" / "thesis.txt").write_text("the second version")
            laptop.rescan_volumes()
            if not IS_CONTROL:
                edit_until_compaction(laptop, other_id)

        if not wait_until(lambda: laptop.stat_path("/Devices/laptop/docs/thesis.txt")["tags"], TIMEOUT_S):
            paths = [entry["last_path"] for entry in laptop.call_api("GET", "missing")["entries"]]
            return f"the moved file has no tag after one save and a compaction; missing lists {paths}"


run_case(find_violation)
