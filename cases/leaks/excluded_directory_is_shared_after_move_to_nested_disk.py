"""An excluded directory is shared again when `mv` takes it to another file system of the same volume.

Promise: "The path stays excluded, and so does the directory when it is renamed or moved within the volume"
(docs/volumes.md, VOL9).
Trigger: `mv Private archive/`, where archive is a second disk that is mounted inside the volume. A Btrfs subvolume or
a ZFS dataset also makes `mv` copy and delete.
Cause (inferred from the code): DirectoryFingerprint.readFrom samples no files where a directory has a birth time, so
only the inode identifies it, and the move replaces that. Without birth times, the sample would find it.
--control leaves archive on the volume's own file system. Needs root.
"""
# Expected failure: expected the NAS to list ['archive', 'archive/old.txt']

from household import wait_for_convergence
from network_support import run_command
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import DiskImage, list_tree, write_files

VOLUME = "/Devices/desktop/files"


def find_violation():
    with Household() as household:
        files = household.root / "files"
        if not IS_CONTROL:
            DiskImage(household, "archive", "ext4").mount_at(files / "archive")
        write_files(files, "archive/old.txt", "Private/diary.txt", "Private/tax.txt", "Private/will.txt")
        desktop, nas = household.add_devices("desktop", "nas")
        desktop.add_volume(files)
        desktop.run_cli("volume", "exclude", f"{VOLUME}/Private")
        desktop.rescan_volumes()
        # The scanner then sees only the completed move, and never a copy beside its original.
        desktop.stop_process()
        run_command("mv", files / "Private", files / "archive")
        desktop.start_process()
        desktop.wait_until_ready()
        desktop.rescan_volumes()
        wait_for_convergence(desktop, nas)
        paths, expected = list_tree(nas, VOLUME), ["archive", "archive/old.txt"]
        if paths != expected:
            status = nas.send_request("GET", "content", path=f"{VOLUME}/archive/Private/diary.txt")[0]
            return f"expected the NAS to list {expected}, got {paths}; reading the excluded diary.txt gets {status}"


run_case(find_violation)
