"""After a directory has moved to another volume, a new directory at its old path gets none of its annotations.

Trigger: the new directory has one file with the name, but not the size or content, of a file of the old one
(IMG_0001.JPG). Cause: IdentityMatcher.findReturnedEntry revives the deleted ID although its component has a live
member elsewhere, and ReturnedEntries.hasSampledName tests only that one name exists, without a time limit. The
revived ID stores the link, so it becomes the primary member. --control: the new directory has other file names.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: the new directory has the note

import shutil
import time

from disk_support import IS_CONTROL, run_case, start_household, wait_until, write_file

SAVE_WINDOW_S = 10


def find_violation():
    with start_household("laptop", "nas") as (root, laptop, nas):
        for number in range(1, 6):
            write_file(root / f"pictures/Import/IMG_000{number}.JPG", mtime=1_500_000_000.5)
        laptop.add_volume(root / "pictures")
        nas.add_volume(root / "archive")
        old_path = "/Devices/laptop/pictures/Import"
        laptop.edit_entry(old_path, set={"note": "Our wedding"})
        laptop.create_album("/Family", old_path)
        laptop.wait_for_comparison()

        shutil.copytree(root / "pictures/Import", root / "archive/Wedding")
        shutil.rmtree(root / "pictures/Import")
        assert wait_until(lambda: laptop.list_names("/Family") == ["Wedding"], 20), "the link did not follow the move"
        time.sleep(SAVE_WINDOW_S + 5)

        write_file(root / "staging" / ("DSC_0001.JPG" if IS_CONTROL else "IMG_0001.JPG"), size=999)
        (root / "staging").rename(root / "pictures/Import")
        laptop.wait_for_comparison()
        if wait_until(lambda: laptop.get_note(old_path) or laptop.list_names("/Family") != ["Wedding"], 5):
            return (
                f"the new directory has the note {laptop.get_note(old_path)!r}, and "
                f"/Family lists {laptop.list_names('/Family')} instead of Wedding"
            )


run_case(find_violation)
