"""`backup wait` ends once every file has a current copy, or exits with status 3 if nothing can be copied for 10 s
(BAK1).

Trigger: one file is saved 17 times in a day, so its next copy is an hour away. `backup wait` neither ends nor gives a
cause, and `backup list` shows none.

Cause (inferred): Fetcher.isFetchable holds the file without a problem text, and BackupCommand.canProgress counts every
reachable backup without a problem as progressing.
"""

from backups_support import SOURCE, VAULT, list_backups, run_backup_wait, start_laptop_and_nas, wait_for_backups
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"essay.txt": "draft"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    for index in range(10 if IS_CONTROL else 16):
        (docs / "essay.txt").write_text(f"draft {index}")
        laptop.rescan_volumes()
        wait_for_convergence(laptop, nas)
        wait_until(lambda: list_backups(laptop)[0]["state"] == "current", 3)

    status = run_backup_wait(laptop, timeout_s=120)
    copy_texts = [path.read_text() for path in (fixture.root / "vault").glob("Backups/*/current/essay.txt")]
    if status == 0 and copy_texts != [(docs / "essay.txt").read_text()]:
        return f"expected status 0 from backup wait only with a current copy of essay.txt, got {copy_texts}"
    if status not in ((0,) if IS_CONTROL else (0, 3)):
        return f"expected backup wait to exit with 0 or 3, got {status or 'no exit within 120 s'}"


run_case(find_violation)
