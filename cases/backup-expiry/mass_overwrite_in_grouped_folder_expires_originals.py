"""After an unaccepted overwrite of over half of the files, every version stays until `backup accept` (BAK4).

Trigger: the source is a rule folder that is grouped by year. All of its files are overwritten in place, as by
ransomware, which gives them today's date and so another group. `backup list` shows no warning, and after the retention
every original is deleted from the backup.

Cause (inferred): Planner.compareRow calls recordLoss only if the file has an open span in the same group, and
Planner.closeUnlistedSpans only if it has none in another. A file that changes its content and its group meets neither.
"""
# Expected failure: expected all 30 originals to stay until backup accept

import os
import time

from backups_support import (
    DAY_S, VAULT, list_backups, mark_time, restart_with_clock, restore_path, start_laptop_and_nas, wait_for_backups,
    write_files,
)
from network_support import IS_CONTROL, run_case

ORIGINALS = {f"IMG_{index:04}.jpg": f"photo {index}" for index in range(30)}
JUNE_2019_S = 1_560_000_000


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, ORIGINALS)
    for name in ORIGINALS:
        os.utime(docs / name, (JUNE_2019_S, JUNE_2019_S))
    laptop.rescan_volumes()
    grouping_options = [] if IS_CONTROL else ["--group-by", "year"]
    laptop.run_cli("folder", "create", "/Photos", "--rule", "kind:photo", *grouping_options)
    laptop.run_cli("backup", "add", "/Photos", "--to", VAULT)
    wait_for_backups(laptop, nas)
    before_overwrite = mark_time()
    write_files(docs, {name: f"encrypted {name}" for name in ORIGINALS})
    wait_for_backups(laptop, nas)
    is_suspended = list_backups(nas)[0]["expiry_suspended"]

    restart_with_clock(35 * DAY_S, laptop, nas)
    wait_for_backups(laptop, nas)
    time.sleep(3)
    restore = restore_path(fixture, laptop, "/Photos", "--before", before_overwrite)
    if set(restore.files.values()) != set(ORIGINALS.values()):
        return (
            f"expected all {len(ORIGINALS)} originals to stay until backup accept, got {len(restore.files)} files; "
            f"expiry_suspended was {is_suspended}"
        )


run_case(find_violation)
