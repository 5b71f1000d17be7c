"""A directory that has moved to another volume does not also share its annotations with a later, unrelated directory.

Trigger: both hold uncompressed scans, which have equal names and sizes; directory names, mtimes and bytes all
differ. Cause: DirectoryMatcher.isCopyOf takes files with recent mtimes for a copy that lost its mtimes, without
comparing a digest, and Matches.isAdmissible accepts that although the directory has been found. --control: the new
files have another size.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: the unrelated directory Receipts has the note

import shutil
import time

from disk_support import IS_CONTROL, run_case, start_household, wait_until, write_file

SAVE_WINDOW_S = 10


def find_violation():
    with start_household("desktop") as (root, desktop):
        names = [f"scan00{number}.tif" for number in range(5)]
        for name in names:
            write_file(root / "scans/Letters" / name, size=100_000, mtime=1_500_000_000.5)
        desktop.add_volume(root / "scans")
        desktop.add_volume(root / "archive")
        desktop.edit_entry("/Devices/desktop/scans/Letters", set={"note": "Grandma's letters"})
        desktop.wait_for_comparison()
        shutil.copytree(root / "scans/Letters", root / "archive/Letters")
        shutil.rmtree(root / "scans/Letters")
        desktop.wait_for_comparison()
        assert wait_until(lambda: desktop.get_note("/Devices/desktop/archive/Letters"), 10), (
            "the note did not follow the move"
        )
        time.sleep(SAVE_WINDOW_S + 5)

        for name in names:
            write_file(root / "scans/Receipts" / name, size=90_000 if IS_CONTROL else 100_000)
        desktop.wait_for_comparison()
        if note := wait_until(lambda: desktop.get_note("/Devices/desktop/scans/Receipts"), 5):
            return f"the unrelated directory Receipts has the note {note!r}"


run_case(find_violation)
