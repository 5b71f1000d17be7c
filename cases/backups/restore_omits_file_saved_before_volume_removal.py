"""A restore writes the previous version of a file whose content was never copied, and names it (BAK3).

Trigger: a whole device is backed up. While it is away from the host, it saves a file, and later removes the volume. A
restore of a time between the two neither writes nor names that file, although the backup has its previous version.

Cause (inferred): the removed volume has no listing, so SourceComparison.deriveSpans takes the save as the one change
that can have made the file leave the source, and ends its span there as certain.
"""

from backups_support import VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case

DEVICE = "/Devices/laptop"


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"thesis.txt": "the first draft"})
    laptop.run_cli("backup", "add", DEVICE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    laptop.run_cli("sync", "pause")
    (docs / "thesis.txt").write_text("the second draft")
    laptop.rescan_volumes()
    before_removal = mark_time()
    if not IS_CONTROL:
        laptop.run_cli("volume", "remove", "docs")
    laptop.run_cli("sync", "resume")
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, DEVICE, "--before", before_removal)
    if "docs/thesis.txt" not in restore.files:
        return f"expected a version of thesis.txt, got {restore}"


run_case(find_violation)
