"""An unplugged disk deletes nothing (VOL4), and a disk that nobody has added is not shared.

Trigger: a portable ext4 drive is copied, without its videos, by `rsync -rt drive/ stick/` to an exFAT stick that is no
volume and has private files. The drive is unplugged while the stick stays mounted at its own mount point.
Cause (confirmed by reading): DriveLocator.holdsDrive accepts a copied marker on any root without a ctime, whatever root
the marker was written to. The scan of the stick then makes the real drive an old copy.
--control passes --exclude=.hometree.
"""
# Expected failure: expected the unplugged drive to list ['Photos', 'Videos'], and to work when it returns

import time

from client_support import require
from disk_support import IS_CONTROL, enter_mount_namespace, run_case, start_household, write_file
from disks_support import create_image, mount_image, run_shell, try_unmount


def find_violation():
    with start_household("laptop") as (root, laptop):
        drive_image = create_image(root / "drive.img", "64M", "mkfs.ext4")
        stick_image = create_image(root / "stick.img", "64M", "mkfs.exfat")
        with mount_image(stick_image, root / "stick", "-t", "exfat-fuse") as stick:
            write_file(stick / "Private/diary.txt")
            with mount_image(drive_image, root / "drive") as drive:
                write_file(drive / "Photos/beach.jpg")
                write_file(drive / "Videos/wedding.mp4")
                laptop.run_cli("volume", "add", drive, "--name", "drive", "--portable")
                laptop.wait_for_comparison()
                option = "--exclude=.hometree" if IS_CONTROL else ""
                run_shell(f"rsync -rt --exclude=Videos --exclude=lost+found {option} drive/ stick/", root)
                require(try_unmount(drive, 10), "the drive stayed busy")
            time.sleep(15)
            names = laptop.list_names("/Devices/drive")
        with mount_image(drive_image, root / "drive"):
            laptop.send_request("POST", "volumes/rescan")
            state = laptop.call_api("GET", "volumes")["volumes"][0]["state"]
            laptop.stop_process()
        if names != ["Photos", "Videos"] or state not in ("idle", "scanning"):
            return (
                f"expected the unplugged drive to list ['Photos', 'Videos'], and to work when it returns; got {names}"
                f" and the state {state}"
            )


enter_mount_namespace()
run_case(find_violation)
