"""A copy of an exFAT drive is not taken for the drive, and a copy onto it leaves it available (VOL4).

Trigger: `rsync -rt` copies a portable exFAT drive to an exFAT stick, which is plugged in after the drive has left.
Other volumes, on ext4 and on exFAT, are then copied onto the drive, also with --delete, while the device runs and
while it is stopped.
Cause: all FAT roots have one identity, so only the marker, which rsync copies, told the disks apart.
--control passes --exclude=.hometree.
"""

from client_support import require
from disk_support import IS_CONTROL, enter_mount_namespace, run_case, start_household, write_file
from disks_support import create_image, mount_image, run_shell, try_unmount

RSYNC = "rsync -rt" + (" --exclude=.hometree" if IS_CONTROL else "")


def find_violation():
    with start_household("laptop") as (root, laptop):
        images = {name: create_image(root / f"{name}.img", "32M", "mkfs.exfat") for name in ("drive", "stick", "card")}

        def mount_disk(name, mount_name):
            return mount_image(images[name], root / mount_name, "-t", "exfat-fuse")

        def compare_drive(step, expected_state, expected_names):
            laptop.send_request("POST", "volumes/rescan")
            state = laptop.call_api("GET", "volumes", volume="drive")["volumes"][0]["state"]
            actual = "idle" if state in ("scanning", "reading_dates") else state, laptop.list_names("/Devices/drive")
            if actual != (expected_state, expected_names):
                return f"expected {expected_state, expected_names} {step}; got {actual}"

        with mount_disk("drive", "drive") as drive, mount_disk("stick", "stick") as stick:
            write_file(drive / "beach.jpg")
            write_file(drive / "wedding.mp4")
            write_file(stick / "diary.txt")
            laptop.run_cli("volume", "add", drive, "--name", "drive", "--portable")
            laptop.wait_for_comparison()
            run_shell(f"{RSYNC} --exclude=*.mp4 drive/ stick/", root)
            require(try_unmount(stick, 10) and try_unmount(drive, 10), "a disk stayed busy")
        with mount_disk("stick", "stick"):
            if violation := compare_drive("with only the stick", "unavailable", ["beach.jpg", "wedding.mp4"]):
                return violation

        write_file(root / "documents/letter.txt")
        laptop.add_volume(root / "documents")
        with mount_disk("drive", "moved"), mount_disk("card", "card") as card:
            if violation := compare_drive("at a new mount point", "idle", ["beach.jpg", "wedding.mp4"]):
                return violation
            run_shell(f"{RSYNC} documents/ moved/", root)
            violation = compare_drive("after a copy from ext4", "idle", ["beach.jpg", "letter.txt", "wedding.mp4"])
            if violation:
                return violation
            write_file(card / "clip.mov")
            laptop.add_volume(card)
            laptop.stop_process()
            run_shell(f"{RSYNC} card/ moved/", root)
            laptop.start_process()
            names = ["beach.jpg", "clip.mov", "letter.txt", "wedding.mp4"]
            if violation := compare_drive("after a copy from exFAT", "idle", names):
                return violation
            run_shell(f"{RSYNC} --delete card/ moved/", root)
            if violation := compare_drive("after a mirror of other files", "idle", ["clip.mov"]):
                return violation
            laptop.stop_process()
            run_shell(f"{RSYNC} --delete card/ moved/", root)
            laptop.start_process()
            violation = compare_drive("after a second mirror", "idle", ["clip.mov"])
            laptop.stop_process()
            return violation


enter_mount_namespace()
run_case(find_violation)
