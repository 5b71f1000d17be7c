"""A restore at a time gives the files that the owner had seen by then, or names them with exit status 3 (BAK3). A wrong
clock affects no other record (REP1).

Trigger: the laptop's clock is a year ahead while it records one new directory, and is then corrected. A file is later
created and deleted in that directory, under the correct clock. A restore of the time in between omits it, and exits
with 0.

Cause (inferred): SourceFiles.locateRow starts a span at the latest timestamp among the file and its ancestors, so all
spans below that directory begin, and end, at the same instant a year ahead.
"""
# Expected failure: expected taxes/return.txt, which was created and deleted under a correct clock

from backups_support import (
    DAY_S, SOURCE, VAULT, mark_time, restart_with_clock, restore_path, start_laptop_and_nas, wait_for_backups,
)
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"other.txt": "other"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    restart_with_clock(0 if IS_CONTROL else 365 * DAY_S, laptop)
    (docs / "taxes").mkdir()
    wait_for_backups(laptop, nas)
    restart_with_clock(0, laptop)

    (docs / "taxes/return.txt").write_text("the return")
    wait_for_backups(laptop, nas)
    before_deletion = mark_time()
    (docs / "taxes/return.txt").unlink()
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, SOURCE, "--before", before_deletion)
    if restore.files.get("taxes/return.txt") != "the return":
        return f"expected taxes/return.txt, which was created and deleted under a correct clock, got {restore}"


run_case(find_violation)
