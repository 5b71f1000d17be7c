"""A reinstalled host continues from the catalog (BAK6), and a restore that may lack files exits with status 3 (BAK3).

Trigger: one bit of the catalog flips, and the host is reinstalled. A restore of an earlier time then omits the
overwritten and the deleted file, names neither and exits with 0.

Cause (inferred): Catalog.replaySegment only logs a damaged segment, which holds up to 1,000 histories, and does not
advance CatalogState.completeSinceMillis.
"""
# Expected failure: expected ['deleted.txt', 'kept.txt', 'overwritten.txt'], or status 3

import shutil

from backups_support import SOURCE, VAULT, add_vault, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

FILES = {"kept.txt": "kept", "overwritten.txt": "the original", "deleted.txt": "deleted"}


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, FILES)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    before_changes = mark_time()
    (docs / "overwritten.txt").write_text("other text")
    (docs / "deleted.txt").unlink()
    wait_for_backups(laptop, nas)
    nas.run_cli("backup", "verify")
    nas.kill_process()
    if not IS_CONTROL:
        segment = max((fixture.root / "vault").glob("Backups/*/catalog/*"), key=lambda path: path.stat().st_size)
        content = bytearray(segment.read_bytes())
        content[len(content) // 2] ^= 1
        segment.write_bytes(content)

    shutil.rmtree(nas.home)
    wait_until(lambda: not laptop.list_connected_peers())
    nas.run_cli("join", laptop.call_api("POST", "invitations")["code"], "--name", "nas")
    nas.start_process()
    wait_for_convergence(laptop, nas)
    add_vault(nas, fixture.root / "vault")
    nas.run_cli("device", "retire", "nas-old")
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, SOURCE, "--before", before_changes)
    if restore.files != FILES and (restore.status != 3 or IS_CONTROL):
        return f"expected {sorted(FILES)}, or status 3, got {restore}"


run_case(find_violation)
