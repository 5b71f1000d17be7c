"""With its catalog, a reinstalled host continues the backup (BAK6), and a version stays restorable (BAK4).

Trigger: after a reinstallation of the NAS, the operator removes the stale volume of "nas-old" before adding its
directory again. No command mentions the backup, which is gone from `backup list`, and `volume restore` is refused.
`backup add` starts another directory, so no restore reaches the versions that are still on the disk.

Cause (inferred): the directory gets a new volume ID. The definitions are properties of the old one, and Backup.create
derives the ID, and so the catalog's directory, from the volume's.
"""
# Expected failure: expected the version that the volume still holds

import shutil

from backups_support import SOURCE, VAULT, add_vault, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"thesis.txt": "the only good draft"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    before_overwrite = mark_time()
    (docs / "thesis.txt").write_text("overwritten")
    wait_for_backups(laptop, nas)

    nas.kill_process()
    shutil.rmtree(nas.home)
    wait_until(lambda: not laptop.list_connected_peers())
    nas.run_cli("join", laptop.call_api("POST", "invitations")["code"], "--name", "nas")
    nas.start_process()
    wait_for_convergence(laptop, nas)
    nas.run_cli("device", "retire", "nas-old")
    if not IS_CONTROL:
        nas.run_cli("volume", "remove", "nas-old/vault", "--yes", check=False)
    add_vault(nas, fixture.root / "vault")
    nas.run_cli("volume", "restore", "nas-old/vault", check=False)
    nas.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, SOURCE, "--before", before_overwrite)
    if restore.files != {"thesis.txt": "the only good draft"}:
        return f"expected the version that the volume still holds, got {restore}"


run_case(find_violation)
