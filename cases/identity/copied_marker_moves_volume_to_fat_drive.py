"""Copying one drive's files onto another indexed exFAT drive does not change which volume that is.

Cause: the copy includes .hometree/volume, and VolumeGuard.findVolumeWithRoot needs a root identity, which FAT lacks.
--control omits .hometree from the copy.
Found by: the developer of the volume guard, by reading the code.
"""

import contextlib
import shutil
import subprocess

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file


def find_violation():
    with start_household("desktop") as (root, desktop), contextlib.ExitStack() as stack:
        for name, file_name in (("Travel", "beach.jpg"), ("Backup", "tax.pdf")):
            image = root / f"{name}.img"
            subprocess.run(["truncate", "-s", "32M", image], check=True)
            subprocess.run(["mkfs.exfat", image], check=True, capture_output=True)
            drive = stack.enter_context(mount_file_system(root / name, "-t", "exfat-fuse", "-o", "loop", image))
            write_file(drive / file_name)
            with mount_file_system(root / "usb", "--bind", drive) as mount_point:
                desktop.call_api("POST", "volumes", {"path": str(mount_point), "name": name})
                desktop.rescan_volumes()
            desktop.rescan_volumes()
        ignore = shutil.ignore_patterns(".hometree") if IS_CONTROL else None
        shutil.copytree(root / "Travel", root / "Backup", dirs_exist_ok=True, ignore=ignore)
        with mount_file_system(root / "usb", "--bind", root / "Backup"):
            desktop.rescan_volumes()
            if (names := desktop.list_names("/Devices/desktop/Travel")) != ["beach.jpg"]:
                return f"with only the Backup drive attached, Travel lists {names}"


enter_mount_namespace()
run_case(find_violation)
