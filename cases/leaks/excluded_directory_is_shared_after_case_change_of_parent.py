"""An excluded directory is shared again when only the letter case of its parent's name changes.

Promise: "The path stays excluded, and so does the directory when it is renamed or moved within the volume"
(docs/volumes.md, VOL9).
Trigger: on a file system that ignores case, here exFAT, `mv docs Docs` while docs/Private is excluded.
Cause (inferred from the code): LetterCase.isStoredDifferently checks only the last name of a path, so docs/Private
still resolves. ExclusionList.isInPlace then takes the directory for unmoved, and Matcher.isExcluded, which compares
paths exactly, takes Docs/Private for a copy.
--control renames the parent to another name. Needs root and exfat-fuse.
"""
# Expected failure: expected the NAS to list ['Docs', 'Docs/letter.txt']

from household import wait_for_convergence
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import DiskImage, list_tree, write_files

VOLUME = "/Devices/laptop/disk"


def find_violation():
    with Household() as household:
        disk = DiskImage(household, "disk", "exfat-fuse").mount_at(household.root / "disk")
        write_files(disk, "docs/letter.txt", "docs/Private/diary.txt", "docs/Private/tax.txt")
        laptop, nas = household.add_devices("laptop", "nas")
        laptop.add_volume(disk)
        laptop.run_cli("volume", "exclude", f"{VOLUME}/docs/Private")
        name = "Papers" if IS_CONTROL else "Docs"
        (disk / "docs").rename(disk / name)
        laptop.rescan_volumes()
        wait_for_convergence(laptop, nas)
        paths, expected = list_tree(nas, VOLUME), [name, f"{name}/letter.txt"]
        if paths != expected:
            status = nas.send_request("GET", "content", path=f"{VOLUME}/{name}/Private/diary.txt")[0]
            return f"expected the NAS to list {expected}, got {paths}; reading the excluded diary.txt gets {status}"


run_case(find_violation)
