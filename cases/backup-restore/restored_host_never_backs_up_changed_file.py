"""Every file gets a current copy, `backup wait` ends or exits with status 3 after 10 s without progress (BAK1), and a
restore names each older file (BAK3).

Trigger: a computer backs up its own volume to a second disk. Its state directory is restored from a copy, as
docs/operations.md describes, and no peer has its later changes. Each file that was changed since that copy is never
backed up again. `backup wait` never ends, and a restore writes the old content with exit status 0.

Cause (inferred): the catalog names a revision that the restore has destroyed. Planner.compareRow and
CopyPublisher.publishCopies skip a history until the replica covers its revision, which never happens.
"""
# Expected failure: expected a copy of diary.txt with 'Monday, Tuesday, Wednesday', got: backup wait still runs after

import shutil

from backups_support import add_vault, require, restore_path, run_backup_wait, wait_for_backups, write_files
from household import wait_until
from network_support import IS_CONTROL, run_case

SOURCE = "/Devices/desktop/docs"


def find_violation(fixture):
    desktop = fixture.start_device("desktop")
    docs, saved_state = fixture.root / "docs", fixture.root / "saved-state"
    write_files(docs, {"diary.txt": "Monday", "other.txt": "other"})
    desktop.add_volume(docs)
    add_vault(desktop, fixture.root / "vault")
    desktop.run_cli("backup", "add", SOURCE, "--to", "/Devices/desktop/vault")
    wait_for_backups(desktop)
    desktop.process.terminate()
    desktop.process.wait()
    shutil.copytree(desktop.home, saved_state)
    desktop.start_process()
    (docs / "diary.txt").write_text("Monday, Tuesday")
    wait_for_backups(desktop)

    desktop.process.terminate()
    desktop.process.wait()
    if not IS_CONTROL:
        shutil.rmtree(desktop.home)
        shutil.copytree(saved_state, desktop.home)
    desktop.start_process()
    desktop.run_cli("backup", "list", check=False)
    desktop.run_cli("sync", "accept-stale")
    require(wait_until(lambda: desktop.get_status()["state"] == "ready"), "the device is not ready")
    expected_text = "Monday, Tuesday, Wednesday"
    (docs / "diary.txt").write_text(expected_text)
    desktop.rescan_volumes()
    require(desktop.stat_path(f"{SOURCE}/diary.txt")["size"] == len(expected_text), "the change is not listed")

    wait_status = run_backup_wait(desktop, timeout_s=40)
    restore = restore_path(fixture, desktop, SOURCE)
    if (wait_status, restore.files.get("diary.txt")) != (0, expected_text):
        outcome = "still runs after 40 s" if wait_status is None else f"exited with {wait_status}"
        return f"expected a copy of diary.txt with {expected_text!r}, got: backup wait {outcome}, and {restore}"


run_case(find_violation)
