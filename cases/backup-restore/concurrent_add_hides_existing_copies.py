"""Only the host can destroy a backup (BAK5), and a retired device's files are restored from it (BAK3).

Trigger: a desktop that has not yet heard of a backup adds it too, with another directory of the same managed volume.
After the host's next start, a restore of the stolen laptop's files writes nothing, and says that the backup has no
intact copy of them.

Cause (inferred): both additions have one ID, and the later one wins. BackupLayout.of takes the directory from the
replicated Backup.name, so the next OpenBackup starts an empty catalog and withdraws every copy.
"""
# Expected failure: expected status 0 and ['letter.txt', 'taxes/return.txt']

import time

from backups_support import SOURCE, VAULT, restore_path, start_laptop_and_nas, wait_for_backups
from household import wait_for_convergence
from network_support import IS_CONTROL, run_case

FILES = {"letter.txt": "a letter", "taxes/return.txt": "the return"}


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, FILES)
    desktop = fixture.start_device("desktop", laptop)
    desktop.run_cli("sync", "pause")
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    laptop.kill_process()
    nas.run_cli("device", "retire", "laptop")
    desktop.run_cli("backup", "add", SOURCE, "--to", VAULT if IS_CONTROL else f"{VAULT}/Laptop")
    desktop.run_cli("sync", "resume")
    wait_for_convergence(desktop, nas)
    nas.kill_process()
    nas.start_process()
    wait_for_convergence(desktop, nas)
    time.sleep(3)

    restore = restore_path(fixture, nas, SOURCE)
    if (restore.status, restore.files) != (0, FILES):
        return f"expected status 0 and {sorted(FILES)}, got {restore}"


run_case(find_violation)
