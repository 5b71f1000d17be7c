"""Restored files get their permissions (BAK3).

Trigger: a file that its group may write is restored under the usual umask of 022. It gets mode 644 instead of 664, with
exit status 0. docs/cli.md states that for `get`, but docs/backups.md does not for a restore.

Cause (inferred): BackupRestore.writeFile passes the mode to the creation of its OutputFile, and never sets it.
"""
# Expected failure: expected mode 664

import os
import stat

from backups_support import SOURCE, VAULT, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    os.umask(0o022)
    expected_mode = 0o640 if IS_CONTROL else 0o664
    laptop, nas, docs = start_laptop_and_nas(fixture, {"shared.txt": "a shared list"})
    (docs / "shared.txt").chmod(expected_mode)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    laptop.run_cli("backup", "restore", SOURCE, fixture.root / "restored")
    mode = stat.S_IMODE((fixture.root / "restored/shared.txt").stat().st_mode)
    if mode != expected_mode:
        return f"expected mode {expected_mode:o}, got {mode:o}"


run_case(find_violation)
