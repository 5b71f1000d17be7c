"""An overwrite of a fifth of the files (at least 10) within a day suspends expiry until `backup accept` (BAK4).

Trigger: one ordinary edit. About 24 hours later, 36 of 100 files are overwritten within 20 minutes. Expiry is not
suspended, so the originals expire after the retention.

Cause (inferred): Retention.recordLoss counts in fixed windows, which the first loss starts, and resets its count
between the two halves of the overwrite.
"""
# Expected failure: expected expiry_suspended after 36 of 100 files were overwritten within 20 minutes

from backups_support import DAY_S, SOURCE, VAULT, list_backups, start_laptop_and_nas, wait_for_backups, write_files
from network_support import IS_CONTROL, run_case

NAMES = [f"letter-{index}.txt" for index in range(100)]


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {name: name for name in NAMES}, clock_offset_s=0)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    if not IS_CONTROL:
        write_files(docs, {NAMES[-1]: "an ordinary edit"})
        wait_for_backups(laptop, nas)

    for offset_s, names in (DAY_S - 600, NAMES[:18]), (DAY_S + 600, NAMES[18:36]):
        laptop.set_clock_offset(offset_s)
        nas.set_clock_offset(offset_s)
        write_files(docs, {name: f"encrypted {name}" for name in names})
        wait_for_backups(laptop, nas)
    if not list_backups(nas)[0]["expiry_suspended"]:
        return "expected expiry_suspended after 36 of 100 files were overwritten within 20 minutes, got False"


run_case(find_violation)
