"""A restore gives the files and names of that time, or names what differs with exit status 3 (BAK3).

Trigger: while the laptop is away, it adds a photo to a directory, and later renames the directory. After its return the
photo is copied. A restore of a time between the two changes omits it and exits with 0, although the backup has exactly
that content. In the same way, a file that is renamed and later edited is restored under its former name.

Cause (inferred): SourceFiles.locateRow dates a span by the latest change of the file or of an ancestor, and
Planner.compareRow records no position between the last plan and that one.
"""
# Expected failure: expected trip/beach.jpg to be restored, or named with status 3

from backups_support import SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"trip/tickets.txt": "tickets"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    laptop.run_cli("sync", "pause")
    (docs / "trip/beach.jpg").write_text("a photo")
    laptop.rescan_volumes()
    between_changes = mark_time()
    if not IS_CONTROL:
        (docs / "trip").rename(docs / "Italy 2024")
    laptop.rescan_volumes()
    laptop.run_cli("sync", "resume")
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, SOURCE, "--before", between_changes)
    if IS_CONTROL and restore.status != 0:
        return f"expected status 0, because the backup has each file of that time at its path, got {restore}"
    is_reported = restore.status == 3 and "beach.jpg" in restore.errors
    if restore.files.get("trip/beach.jpg") != "a photo" and not is_reported:
        return f"expected trip/beach.jpg to be restored, or named with status 3, got {restore}"


run_case(find_violation)
