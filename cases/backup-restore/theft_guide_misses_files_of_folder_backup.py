"""After a theft, `backup lost` lists the files that are gone, and `backup restore /Devices/NAME/VOLUME` writes the
others (docs/guides/stolen-device.md; BAK3, BAK6).

Trigger: one directory of the volume has a backup, and its photos have one through a rule folder. After the retirement
`backup lost` lists nothing, and the restore of the volume exits with 0, but it lacks the photos and does not name them.

Cause (inferred): LostFiles counts every backup that holds a file, while RestorePlan considers only the backups whose
source is above or below the restored path.
"""
# Expected failure: expected wedding.jpg to be restored or status 3

from backups_support import SOURCE, VAULT, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case

FILES = {"taxes/return.txt": "the return", "camera/wedding.jpg": "the wedding"}


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, FILES)
    laptop.run_cli("folder", "create", "/Photos", "--rule", "kind:photo")
    laptop.run_cli("backup", "add", f"{SOURCE}/taxes", "--to", VAULT)
    laptop.run_cli("backup", "add", f"{SOURCE}/camera" if IS_CONTROL else "/Photos", "--to", VAULT)
    wait_for_backups(laptop, nas)
    laptop.kill_process()
    nas.run_cli("device", "retire", "laptop")

    lost_text = nas.run_cli("backup", "lost").stdout
    restore = restore_path(fixture, nas, SOURCE)
    is_reported = restore.status == 3 and "taxes/return.txt" in restore.files
    if restore.files != FILES and not is_reported:
        return f"expected wedding.jpg to be restored or status 3, got {restore}; backup lost listed {lost_text.split()}"


run_case(find_violation)
