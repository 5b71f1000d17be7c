"""A save that renames the original to `name.2019-06-14` keeps the ID and annotations at the name (docs/volumes.md).

Trigger: the new file follows the rename after 0.5 s, so two passes record them. Cause: KnownEntries.addRow selects
backups with BackupNames.isBackupName, which lacks the numbered suffixes of isBackupOf, so
EntryMatcher.reclaimFromBackup skips the file. KeptOriginalMatcher.findRename skips it too, because isBackupOf
accepts it. --control: the suffix is .bak.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: after the save, budget.csv has no note; it kept its ID

import time

from disk_support import IS_CONTROL, run_case, start_household, wait_until, write_file


def find_violation():
    with start_household("desktop") as (root, desktop):
        file_path, path = root / "documents/budget.csv", "/Devices/desktop/documents/budget.csv"
        write_file(file_path)
        desktop.add_volume(file_path.parent)
        desktop.edit_entry(path, set={"note": "current budget"})
        desktop.create_album("/Finance", path)
        desktop.wait_for_comparison()
        expected_id = desktop.get_id(path)

        file_path.rename(f"{file_path}{'.bak' if IS_CONTROL else '.2019-06-14'}")
        time.sleep(0.5)
        write_file(file_path)
        desktop.wait_for_comparison()
        if not wait_until(lambda: desktop.get_note(path), 15):
            return (
                f"after the save, budget.csv has no note; it kept its ID: {desktop.get_id(path) == expected_id}; "
                f"/Finance lists {desktop.list_names('/Finance')}"
            )


run_case(find_violation)
