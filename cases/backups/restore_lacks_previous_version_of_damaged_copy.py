"""If the content of that time is damaged, a restore writes the previous version and names the file (BAK3).

Trigger: a bit of the current copy has flipped since the last scrub, and the owner is gone. The restore names the file,
but writes nothing for it, although the previous version is intact. After `backup verify` it writes that version.

Cause (inferred): RestoredFile.describeSpan chooses the copy before it is read, and BackupRestore.restoreEntry does not
ask again after the read has found the damage.
"""
# Expected failure: expected the first draft with status 3

from backups_support import SOURCE, VAULT, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"thesis.txt": "the first draft"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    (docs / "thesis.txt").write_text("the second draft")
    wait_for_backups(laptop, nas)
    laptop.kill_process()
    next((fixture.root / "vault").rglob("thesis.txt")).write_text("the second drafu")
    if IS_CONTROL:
        nas.run_cli("backup", "verify", check=False)

    restore = restore_path(fixture, nas, SOURCE)
    if (restore.status, restore.files) != (3, {"thesis.txt": "the first draft"}):
        return f"expected the first draft with status 3, got {restore}"


run_case(find_violation)
