"""A read-only disk that is removed and added again at another mount point shares its excluded directory.

Promise: "A later volume above or below it inherits the list. For a read-only disk only the device and its household
have the list" (docs/volumes.md, VOL9). Here the same device adds the same root under the same name.
Trigger: the mount point of a read-only share changes, so the operator runs `volume remove` and `volume add`.
Cause (inferred from the code): LocalExclusions.listOtherLists rebases the lists of earlier volumes by the absolute
paths of their roots only, although the fingerprint has the directory's inode and birth time.
--control keeps the mount point. Needs root.
"""
# Expected failure: expected ['letter.txt']

from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import DiskImage, list_tree, write_files

VOLUME = "/Devices/nas/archive"


def find_violation():
    with Household() as household:
        image = DiskImage(household, "archive", "ext4")
        write_files(image.mount_at(household.root / "archive"), "letter.txt", "Private/diary.txt")
        image.unmount_image()
        nas = household.add_device("nas")
        nas.run_cli("volume", "add", image.mount_at(household.root / "archive", "-o", "ro"), "--name", "archive")
        nas.run_cli("volume", "exclude", f"{VOLUME}/Private")
        nas.run_cli("volume", "remove", "archive", "--yes")
        image.unmount_image()
        mount_point = household.root / ("archive" if IS_CONTROL else "shares/archive")
        nas.run_cli("volume", "add", image.mount_at(mount_point, "-o", "ro"), "--name", "archive")
        if (paths := list_tree(nas, VOLUME)) != ["letter.txt"]:
            return f"expected ['letter.txt'], got {paths}"


run_case(find_violation)
