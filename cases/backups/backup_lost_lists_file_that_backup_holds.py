"""`backup lost` lists the files of retired devices that no backup holds (BAK6).

Trigger: a rule folder is backed up, and a file leaves it unchanged, as files leave "Recent work". Its copy stays, for
good once the owner is retired. `backup lost` calls the file "gone for good" without even an older version, while
`backup restore --before` writes its exact content.

Cause (inferred): CopyPublisher.publishCopies withdraws the property of a file without an open span, and LostFiles reads
only that property.
"""
# Expected failure: expected no lost file, because the backup restores both

import json

from backups_support import VAULT, SOURCE, mark_time, require, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, {"report.txt": "the report", "plan.txt": "a plan"})
    laptop.run_cli("tag", "add", f"{SOURCE}/report.txt", f"{SOURCE}/plan.txt", "active")
    laptop.run_cli("folder", "create", "/Active", "--rule", "tag:active")
    laptop.run_cli("backup", "add", "/Active", "--to", VAULT)
    wait_for_backups(laptop, nas)
    in_folder_time = mark_time()
    if not IS_CONTROL:
        laptop.run_cli("tag", "remove", f"{SOURCE}/report.txt", "active")
    wait_for_backups(laptop, nas)
    laptop.kill_process()
    nas.run_cli("device", "retire", "laptop")

    restore = restore_path(fixture, nas, "/Active", "--before", in_folder_time)
    require(restore.files.get("report.txt") == "the report", f"the backup does not hold report.txt: {restore}")
    entries = json.loads(nas.run_cli("backup", "lost", "--json").stdout)["entries"]
    if lost_paths := [entry["path"] for entry in entries if not entry["has_older_version"]]:
        return f"expected no lost file, because the backup restores both, got {lost_paths}"


run_case(find_violation)
