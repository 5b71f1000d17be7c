"""An excluded directory stays excluded while `mv` takes it to another file system of the same volume (VOL9).

Trigger: the copying stalls for some seconds after its first file, as when a disk spins up or flushes its cache.
Cause (confirmed by reading): PendingRelaxations takes two equal counts for the end of a copy, although the target is
smaller than its source. The tree then lists the target, so it also stays shared once the source is gone.
--control does not stall. Needs root.
"""

import shutil

from household import wait_until
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import DiskImage, list_tree, write_files

VOLUME = "/Devices/desktop/files"
MAX_STALL_S = 30


def find_violation():
    with Household() as household:
        files = household.root / "files"
        DiskImage(household, "archive", "ext4").mount_at(files / "archive")
        write_files(files, "archive/old.txt", *(f"Private/diary{index}.txt" for index in range(5)))
        (desktop,) = household.add_devices("desktop")
        desktop.add_volume(files)
        desktop.run_cli("volume", "exclude", f"{VOLUME}/Private")

        def list_private_paths():
            return [path for path in list_tree(desktop, VOLUME) if "diary" in path]

        def copy_file(source, target):
            shutil.copy2(source, target)
            if not IS_CONTROL:
                wait_until(list_private_paths, MAX_STALL_S)

        shutil.move(files / "Private", files / "archive", copy_file)
        desktop.rescan_volumes()
        if paths := list_private_paths():
            return f"expected no file of the excluded directory after the move; got {paths}"


run_case(find_violation)
