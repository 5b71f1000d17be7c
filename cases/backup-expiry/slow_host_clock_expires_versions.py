"""A version stays for the retention, and one wrong clock expires nothing (BAK4).

Trigger: a household of a laptop and a NAS. The NAS has been off for 40 days, and starts with the time of its shutdown,
as a computer without a clock battery does. It records the laptop's overwrite, and its clock is then corrected. The
version is deleted seconds after the overwrite, instead of 30 days later.

Cause (inferred): Retention.getTime bounds the end of a span by the household's reference date. That is the
second-latest published date, which here is the NAS's own. After the correction, Retention.isExpired measures 40 days.
"""
# Expected failure: expected the version from a minute ago to stay for 30 days

import time

from backups_support import (
    DAY_S, SOURCE, VAULT, mark_time, require, restart_with_clock, restore_path, start_laptop_and_nas, wait_for_backups,
)
from network_support import IS_CONTROL, run_case

ELAPSED_S = 40 * DAY_S


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"thesis.txt": "the only good draft", "other.txt": "other"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    nas.kill_process()
    restart_with_clock(ELAPSED_S, laptop)
    before_overwrite = mark_time(ELAPSED_S)
    (docs / "thesis.txt").write_text("overwritten")
    laptop.rescan_volumes()

    restart_with_clock(ELAPSED_S if IS_CONTROL else 0, nas)
    wait_for_backups(laptop, nas)
    restore = restore_path(fixture, laptop, SOURCE, "--before", before_overwrite)
    require(restore.files.get("thesis.txt") == "the only good draft", f"the version was never kept: {restore}")
    restart_with_clock(ELAPSED_S, nas)
    wait_for_backups(laptop, nas)
    time.sleep(5)

    restore = restore_path(fixture, laptop, SOURCE, "--before", before_overwrite)
    if restore.files.get("thesis.txt") != "the only good draft":
        return f"expected the version from a minute ago to stay for 30 days, got {restore}"


run_case(find_violation)
