"""A replacement disk inherits the exclusions of the removed volume, although it came with files (VOL9).

Trigger: the new disk has "System Volume Information" and its maker's manual when it is added under the removed
volume's name. The files of the former disk are copied onto it afterwards.
Cause: any entry that the former root lacked made the new root count as unrelated.
--control adds an empty disk.
"""

import shutil

from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import list_tree, write_files

VOLUME = "/Devices/nas/archive"


def find_violation():
    with Household() as household:
        old_disk, new_disk = household.root / "old", household.root / "new"
        write_files(old_disk, "letter.txt", "Private/diary.txt")
        new_disk.mkdir()
        if not IS_CONTROL:
            write_files(new_disk, "System Volume Information/IndexerVolumeGuid", "Warranty.pdf")
        nas = household.add_device("nas")
        nas.run_cli("volume", "add", old_disk, "--name", "archive")
        nas.run_cli("volume", "exclude", f"{VOLUME}/Private")
        nas.run_cli("volume", "remove", "archive", "--yes")
        nas.run_cli("volume", "add", new_disk, "--name", "archive")
        shutil.copytree(old_disk, new_disk, ignore=shutil.ignore_patterns(".*"), dirs_exist_ok=True)
        nas.rescan_volumes()
        if (paths := [path for path in list_tree(nas, VOLUME) if path != "Warranty.pdf"]) != ["letter.txt"]:
            return f"expected only letter.txt of the former disk, got {paths}"


run_case(find_violation)
