"""`backup wait PATH` succeeds only once every file below PATH has a current copy (BAK1).

Trigger: a laptop is stolen. Its replacement joins under the same name, restores the files and adds them as the same
volume. `backup wait /Devices/laptop/docs` exits with 0 although none of the new laptop's files is ever copied, and a
restore of that path gives the stolen laptop's content with status 0.

Cause (inferred): BackupService.selectBackups and RestorePlan match the path at which a backup was added even though its
source is now /Devices/laptop-old/docs, and that path names another directory.
"""
# Expected failure: expected backup wait to fail or the new text to be copied

import shutil
import time

from backups_support import SOURCE, VAULT, restore_path, start_laptop_and_nas, wait_for_backups
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"diary.txt": "before the theft"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    if not IS_CONTROL:
        laptop.kill_process()
        shutil.rmtree(laptop.home)
        shutil.rmtree(docs)
        wait_until(lambda: not nas.list_connected_peers())
        laptop.run_cli("join", nas.call_api("POST", "invitations")["code"], "--name", "laptop")
        laptop.start_process()
        wait_for_convergence(laptop, nas)
        laptop.run_cli("device", "retire", "laptop-old")
        laptop.run_cli("backup", "restore", "/Devices/laptop-old/docs", docs)
        laptop.add_volume(docs)
    (docs / "diary.txt").write_text("written after the theft")
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)
    time.sleep(3)

    wait_status = laptop.run_cli("backup", "wait", SOURCE, check=False).returncode
    restore = restore_path(fixture, laptop, SOURCE)
    if (wait_status == 0 or IS_CONTROL) and restore.files != {"diary.txt": "written after the theft"}:
        return f"expected backup wait to fail or the new text to be copied, got status {wait_status} and {restore}"


run_case(find_violation)
