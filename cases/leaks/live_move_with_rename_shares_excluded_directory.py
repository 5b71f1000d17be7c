"""An excluded directory stays excluded while `mv` renames it onto another file system of the volume (VOL9).

Trigger: the device runs while the directory is copied to a new name on a nested disk, file by file, and then deleted.
Cause: only a new directory with the excluded one's name is held back. Any other is recorded as a copy.
--control renames the directory within its file system. Needs root.
"""

import shutil
import time

from household import wait_for_convergence
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import DiskImage, list_tree, write_files

VOLUME = "/Devices/desktop/files"


def find_violation():
    with Household() as household:
        files = household.root / "files"
        DiskImage(household, "archive", "ext4").mount_at(files / "archive")
        write_files(files, "archive/old.txt", *(f"Private/diary{index}.txt" for index in range(20)))
        desktop, nas = household.add_devices("desktop", "nas")
        desktop.add_volume(files)
        desktop.run_cli("volume", "exclude", f"{VOLUME}/Private")
        expected = ["archive", "archive/old.txt"]
        listed_paths = set()

        def copy_slowly(source, target):
            shutil.copy2(source, target)
            time.sleep(0.2)
            listed_paths.update(list_tree(desktop, VOLUME))

        shutil.move(files / "Private", files / ("Secret" if IS_CONTROL else "archive/Old"), copy_slowly)
        desktop.rescan_volumes()
        wait_for_convergence(desktop, nas)
        if (paths := sorted(listed_paths.union(list_tree(nas, VOLUME)))) != expected:
            return f"expected only {expected} during and after the move, got {paths}"


run_case(find_violation)
