"""On exFAT, excluding an empty directory later excludes an unrelated one, for good.

Promise: the tree has every file that is not visibly left out by a rule or by `volume exclude` of its own directory
(B10, VOL9). Without birth times, an excluded directory "is recognised by its inode number and one of seven files"
(docs/volumes.md).
Trigger: `mkdir Private; volume exclude`, and a later mount in which another directory gets that inode number. FAT
drivers invent the numbers at each mount, in the order of access.
Cause (inferred from the code): DirectoryFingerprint.matchesDirectory requires min(1, 0) = 0 sampled files for an equal
inode number, also a transient one. ExclusionList.updateFingerprint then stores the unrelated directory as the target.
--control puts a file in Private before the exclusion. Needs root and exfat-fuse.
"""
# Expected failure: expected ['Photos', 'Photos/beach.jpg', 'Photos/hills.jpg']

import os

from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import DiskImage, list_tree, write_files

VOLUME = "/Devices/laptop/card"


def find_violation():
    with Household() as household:
        image = DiskImage(household, "card", "exfat-fuse")
        card = image.mount_at(household.root / "card")
        (card / "Private").mkdir()
        write_files(card, "Photos/beach.jpg", "Photos/hills.jpg", *["Private/diary.txt"] * IS_CONTROL)
        laptop = household.add_device("laptop")
        laptop.add_volume(card)
        laptop.run_cli("volume", "exclude", f"{VOLUME}/Private")
        expected = list_tree(laptop, VOLUME)
        # Private was accessed first in the first mount. In the second, a person opens Photos first.
        for first_name in "Photos", "Private":
            laptop.stop_process()
            image.unmount_image()
            image.mount_at(card)
            os.listdir(card / first_name)
            laptop.start_process()
            laptop.wait_until_ready()
            laptop.rescan_volumes()
        if (paths := list_tree(laptop, VOLUME)) != expected:
            return f"only Private was excluded; two mounts later, expected {expected}, got {paths}"


run_case(find_violation)
