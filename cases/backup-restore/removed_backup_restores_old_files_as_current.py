"""A restore gives the content of that time, and names each older or absent file with exit status 3 (BAK3).

Trigger: the backup of a volume is removed, and one of a directory in it is added instead. The files then change, and
`backup wait` confirms their copies. A restore of the volume writes the old content from the removed backup, omits the
new files, names nothing and exits with 0. The same happens for any time after the removal of a path's only backup.

Cause (inferred): OpenBackup.updatePlan returns for a stopped backup, so its spans stay open and RestoreQuery.readPage
reports them as exact for every later time. RestorePlan then skips the running backup, because the stopped one contains
it.
"""
# Expected failure: expected {'taxes/receipt.txt': 'a receipt', 'taxes/return.txt': 'the final return'}, or older

from backups_support import (
    SOURCE, VAULT, read_files, restore_path, start_laptop_and_nas, wait_for_backups, write_files,
)
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"taxes/return.txt": "a draft"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    if not IS_CONTROL:
        laptop.run_cli("backup", "remove", SOURCE)
    laptop.run_cli("backup", "add", f"{SOURCE}/taxes", "--to", VAULT)
    wait_for_backups(laptop, nas)
    write_files(docs, {"taxes/return.txt": "the final return", "taxes/receipt.txt": "a receipt"})
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, SOURCE)
    is_exact = restore.files == read_files(docs)
    is_reported = restore.status == 3 and restore.files
    if not (is_exact or is_reported):
        return f"expected {read_files(docs)}, or older files with status 3, got {restore}"


run_case(find_violation)
