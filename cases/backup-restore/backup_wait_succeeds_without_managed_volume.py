"""`backup wait` succeeds only once every file has a current copy (BAK1).

Triggers: the managed volume is removed; then its backup is stopped, so that none is left.

Cause: Backup.listAll omitted the backups of a removed volume, and BackupCommand took an empty list for success.
"""

from backups_support import SOURCE, VAULT, list_backups, run_backup_wait, start_laptop_and_nas, wait_for_backups
from household import wait_for_convergence
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, {"letter.txt": "a letter"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    if IS_CONTROL:
        return None if run_backup_wait(laptop, timeout_s=60) == 0 else "backup wait failed with a current backup"

    nas.run_cli("volume", "remove", "vault", "--yes")
    wait_for_convergence(laptop, nas)
    result = laptop.run_cli("backup", "wait", check=False)
    if result.returncode != 3 or "managed volume was removed" not in result.stdout:
        return f"expected status 3 and the removed volume as the cause, got {result.returncode} and {result.stdout!r}"
    laptop.run_cli("backup", "remove", SOURCE)
    if list_backups(laptop) or (status := run_backup_wait(laptop, timeout_s=60)) != 3:
        return f"expected no backup and status 3, got {list_backups(laptop) or status}"
    return None


run_case(find_violation)
