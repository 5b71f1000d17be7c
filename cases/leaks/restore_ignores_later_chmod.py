"""Restored files get their permissions (BAK3).

Trigger: after its first copy, a file is made private and a script executable. `backup wait` succeeds. A restore gives
both the earlier mode, so the private file is readable by all, and exits with 0.

Cause (inferred): Fetcher.fetchFile stores the permissions once for each content version, which chmod does not change.
"""
# Expected failure: expected the modes {'passwords.txt': '0o600', 'build.sh': '0o755'}

import os
import stat
import time

from backups_support import SOURCE, VAULT, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case

MODES = {"passwords.txt": "0o600", "build.sh": "0o755"}


def find_violation(fixture):
    os.umask(0o022)
    laptop, nas, docs = start_laptop_and_nas(fixture, {name: f"the text of {name}" for name in MODES})
    if not IS_CONTROL:
        laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
        wait_for_backups(laptop, nas)
    for name, mode in MODES.items():
        (docs / name).chmod(int(mode, 8))
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    time.sleep(10)
    laptop.run_cli("backup", "wait")

    laptop.kill_process()
    nas.run_cli("backup", "restore", SOURCE, fixture.root / "restored")
    modes = {name: oct(stat.S_IMODE((fixture.root / "restored" / name).stat().st_mode)) for name in MODES}
    if modes != MODES:
        return f"expected the modes {MODES}, got {modes}"


run_case(find_violation)
