"""`volume add --exclude` leaves out a directory whose parent is typed in another letter case (VOL9).

Trigger: on exFAT, `--exclude docs/Private` for the directory Docs/Private. The file system resolves that path.
Cause: the exclusion stored the typed path, which no listing returns, and took the directory for a copy.
--control types the stored name. Needs root and exfat-fuse.
"""

from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import DiskImage, list_tree, write_files

VOLUME = "/Devices/laptop/disk"


def find_violation():
    with Household() as household:
        disk = DiskImage(household, "disk", "exfat-fuse").mount_at(household.root / "disk")
        write_files(disk, "Docs/letter.txt", "Docs/Private/diary.txt")
        laptop = household.add_device("laptop")
        typed_path = "Docs/Private" if IS_CONTROL else "docs/Private"
        laptop.run_cli("volume", "add", disk, "--name", "disk", "--exclude", typed_path)
        if (paths := list_tree(laptop, VOLUME)) != ["Docs", "Docs/letter.txt"]:
            return f"expected ['Docs', 'Docs/letter.txt'], got {paths}"


run_case(find_violation)
