"""Other users of the host cannot enter `Backups` (BAK5).

Trigger: `Backups` is deleted while the host runs, as to start afresh, and `backup verify` fetches the files again.
Other users can then read every copy, also after a restart. The case needs root, to run a reader as such a user.

Cause (inferred): the next write creates `Backups` as an ordinary ancestor, and ManagedDirectory.createPrivateDirectory
restricts only a directory that it has created itself.
"""
# Expected failure: expected user 65534 to read no copy

import shutil
import subprocess

from backups_support import SOURCE, VAULT, require, start_laptop_and_nas, wait_for_backups
from household import wait_until
from network_support import IS_CONTROL, run_case

OTHER_USER_ID = 65534


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"diary.txt": "private-diary-entry"})
    vault = fixture.root / "vault"
    vault.chmod(0o755)
    (docs / "diary.txt").chmod(0o600)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    if not IS_CONTROL:
        shutil.rmtree(vault / "Backups")
    nas.run_cli("backup", "verify", check=False)
    require(wait_until(lambda: list(vault.rglob("diary.txt"))), "the file was not fetched again")
    nas.kill_process()
    nas.start_process()
    wait_for_backups(laptop, nas)

    reader = subprocess.run(
        ["grep", "--recursive", "--files-with-matches", "private-diary-entry", "Backups"],
        cwd=vault,
        user=OTHER_USER_ID,
        group=OTHER_USER_ID,
        extra_groups=[],
        capture_output=True,
        text=True,
    )
    if reader.stdout:
        return f"expected user {OTHER_USER_ID} to read no copy, got {reader.stdout.strip()}"


run_case(find_violation)
