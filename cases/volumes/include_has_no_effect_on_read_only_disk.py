"""`volume include` reports success and shares nothing, if a read-only disk has the list of an earlier household.

Promise: "`volume include` with its old or present path brings it back" (docs/volumes.md, VOL9), and "A read-only
volume works too".
Trigger: a directory was excluded while the disk was writable. The family starts a new household, whose NAS mounts the
disk read-only, as packaging/compose.yaml allows, and includes the directory.
Cause (inferred from the code): ExclusionList.reconcileWithDisk reads .hometree/excluded before each full pass. Its
revision is never covered and the file cannot be replaced, so listLostDirectories adds the directory again.
--control mounts the disk writable. Needs root.
"""
# Expected failure: expected ['Wedding', 'Wedding/plan.txt', 'letter.txt']

from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import DiskImage, list_tree, write_files


def find_violation():
    with Household() as household:
        image = DiskImage(household, "share", "ext4")
        share = image.mount_at(household.root / "share")
        write_files(share, "letter.txt", "Wedding/plan.txt")
        desktop = household.add_device("desktop")
        desktop.run_cli("volume", "add", share, "--name", "share", "--exclude", "Wedding")
        desktop.stop_process()
        image.unmount_image()
        nas = household.add_device("nas")
        nas.add_volume(image.mount_at(share, "-o", "rw" if IS_CONTROL else "ro"))
        result = nas.run_cli("volume", "include", "/Devices/nas/share/Wedding", check=False)
        nas.rescan_volumes()
        paths, expected = list_tree(nas, "/Devices/nas/share"), ["Wedding", "Wedding/plan.txt", "letter.txt"]
        if paths != expected:
            return f"volume include exited with {result.returncode}: expected {expected}, got {paths}"


run_case(find_violation)
