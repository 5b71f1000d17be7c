"""BAK3 and docs/backups.md: the PATH of `backup restore` "need not exist any more".

Trigger: a backed-up directory is deleted by accident, and `backup restore PATH OUTPUT_DIRECTORY` is run. It answers
"the backup has nothing at that path and time: check the path, or try a later time". The backup has every file at that
path, no later time exists, and only an earlier one works. No command lists the times of a backup's versions.

Cause (confirmed by reading): BackupRestore.restoreFiles has one message for every empty result.
--control passes --before with a time before the deletion.
"""
# Expected failure: expected its 2 files or the advice to give an earlier time

import datetime
import shutil
import time

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case
from user_support import SOURCE, add_backup, join_lines, require_condition, start_laptop_and_nas, write_photos


def find_violation(fixture):
    write_photos(fixture.root / "pictures/Italy", 2)
    laptop, nas = start_laptop_and_nas(fixture, 10)
    add_backup(laptop, SOURCE)
    time.sleep(1)
    earlier_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(1)
    shutil.rmtree(fixture.root / "pictures/Italy")
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)
    require_condition(
        wait_until(lambda: nas.call_api("GET", "backups")["backups"][0]["version_count"] == 2), "no versions were made"
    )
    options = ["--before", earlier_time] if IS_CONTROL else []
    result = laptop.run_cli("backup", "restore", f"{SOURCE}/Italy", fixture.root / "output", *options, check=False)
    restored_count = len(list((fixture.root / "output").rglob("*.jpg")))
    names_remedy = result.returncode != 0 and ("earlier" in result.stderr or "--before" in result.stderr)
    if restored_count != 2 and (IS_CONTROL or not names_remedy):
        return (
            "restore of a deleted directory: expected its 2 files or the advice to give an earlier time,"
            f" got {restored_count}, status {result.returncode} and {join_lines(result.stderr)!r}"
        )


run_case(find_violation)
