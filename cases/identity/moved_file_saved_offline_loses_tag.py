"""A3 and IDN2: an annotation follows a moved file, and the annotation, the deletion and the new entry may arrive in
any order and at any time.

A tagged file is moved from the NAS to a laptop that is offline, with its name and mtime. The laptop scans it, and it is
then saved five times. After the sync the file has no tag, which stays listed as missing. --control saves it twice.

Cause: ContentMatcher compares the deleted file with the retained revisions of a candidate. A disk entry retains four
(RecordState.MAX_DISK_ENTRY_HISTORY), so five saves, renames or touches drop the revision with which it arrived.
"""

import shutil

from core_support import IS_CONTROL, create_volume, pause_sync
from household import run_case, start_household, wait_for_convergence, wait_until

SAVE_COUNT = 2 if IS_CONTROL else 5
TIMEOUT_S = 60 if IS_CONTROL else 15


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        create_volume(nas, root / "shared", ["thesis.txt"])
        laptop.add_volume(root / "docs")
        nas.edit_entry("/Devices/nas/shared/thesis.txt", add_tags=["university"])
        wait_for_convergence(nas, laptop)

        with pause_sync(laptop, nas):
            shutil.copy2(root / "shared" / "thesis.txt", root / "docs")
            (root / "shared" / "thesis.txt").unlink()
            nas.rescan_volumes()
            laptop.rescan_volumes()
            for index in range(SAVE_COUNT):
                with open(root / "docs" / "thesis.txt", "a") as file:
                    file.write(f"chapter {index}\n")
                laptop.rescan_volumes()

        if not wait_until(lambda: laptop.stat_path("/Devices/laptop/docs/thesis.txt")["tags"], TIMEOUT_S):
            paths = [entry["last_path"] for entry in laptop.call_api("GET", "missing")["entries"]]
            return f"the moved file has no tag after {SAVE_COUNT} saves; missing lists {paths}"


run_case(find_violation)
