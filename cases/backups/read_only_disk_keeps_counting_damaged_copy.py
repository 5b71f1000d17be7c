"""On a backup disk that has become read-only, a copy that the host has found damaged keeps counting.

Promise: docs/backups.md: a damaged copy stops counting.
Trigger: a copy has wrong bytes, and its disk is remounted read-only, as ext4 does after an error. `backup verify` and a
restore then read that copy.
Cause: OpenBackup.saveHistories withdraws the copy, but only the catalog on that disk can record the damage. The failed
write makes BackupWorker open the backup again, and the first plan publishes each copy of the unchanged catalog.
--control leaves the disk writable.
"""


import subprocess
import time

from household import wait_until
from operator_support import IS_CONTROL, Household, run_case
from scrub_support import SOURCE, list_copied_names, start_backup_on_image

NAME = "file-4.txt"
OBSERVATION_S = 5


def find_violation():
    with Household() as household:
        laptop, nas, _, mount_point = start_backup_on_image(household)
        original_bytes = (household.root / "docs" / NAME).read_bytes()
        (copy_path,) = mount_point.glob(f"vault/Backups/*/current/{NAME}")
        copy_path.write_bytes(bytes(len(original_bytes)))
        if not IS_CONTROL and not wait_until(lambda: try_remount_read_only(mount_point)):
            raise RuntimeError(f"{mount_point} stays busy")

        verification = nas.run_cli("backup", "verify", check=False)
        laptop.run_cli("backup", "restore", SOURCE, household.root / "restored", check=False)

        def is_miscounted():
            return NAME in list_copied_names(laptop) and not (
                copy_path.exists() and copy_path.read_bytes() == original_bytes
            )

        wait_until(lambda: not is_miscounted(), 10)
        time.sleep(OBSERVATION_S)  # A withdrawal must outlast the next attempt to open the backup.
        if is_miscounted():
            return (
                f"copies:2 still counts the damaged copy of {NAME}; `backup verify` exited with "
                f"{verification.returncode} ({verification.stderr.strip()})"
            )


def try_remount_read_only(mount_point):
    return subprocess.run(["mount", "-o", "remount,ro", mount_point], capture_output=True).returncode == 0


run_case(find_violation)
