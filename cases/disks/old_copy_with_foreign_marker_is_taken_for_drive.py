"""An old copy of a drive is not taken for the drive, also if it has the marker of another volume (VOL4).

Trigger: `rsync -rt` copies a portable exFAT drive and then another volume to one exFAT stick. The drive gets a new
file, the stick is mounted in its place, and then the drive again. --control copies only the drive.
Cause: the drive's tag and a sample of its files, which are both copied, recognised a disk with a foreign marker.
"""

from client_support import require
from disk_support import IS_CONTROL, enter_mount_namespace, run_case, start_household, write_file
from disks_support import create_image, mount_image, run_shell, try_unmount


def find_violation():
    with start_household("laptop") as (root, laptop):
        images = {name: create_image(root / f"{name}.img", "32M", "mkfs.exfat") for name in ("drive", "stick")}
        write_file(root / "documents/tax.pdf")
        laptop.add_volume(root / "documents")

        def mount_disk(name, mount_name):
            return mount_image(images[name], root / mount_name, "-t", "exfat-fuse")

        with mount_disk("drive", "usb") as drive, mount_disk("stick", "stick") as stick:
            for index in range(4):
                write_file(drive / f"{index}.jpg", mtime=1_600_000_000)
            laptop.run_cli("volume", "add", drive, "--name", "drive", "--portable")
            laptop.wait_for_comparison()
            run_shell("rsync -rt usb/ stick/" + ("" if IS_CONTROL else "; rsync -rt documents/ stick/"), root)
            write_file(drive / "new.jpg")
            laptop.wait_for_comparison()
            expected_names = laptop.list_names("/Devices/drive")
            require(try_unmount(stick, 10) and try_unmount(drive, 10), "a disk stayed busy")
        for name in "stick", "drive":
            laptop.send_request("POST", "volumes/rescan")
            with mount_disk(name, "usb") as disk:
                laptop.send_request("POST", "volumes/rescan")
                state = laptop.call_api("GET", "volumes", volume="drive")["volumes"][0]["state"]
                names = laptop.list_names("/Devices/drive")
                if names != expected_names or (state in ("unavailable", "old_copy")) != (name == "stick"):
                    return f"with the {name} mounted, the volume is {state} and lists {names}, not {expected_names}"
                require(try_unmount(disk, 10), f"the {name} stayed busy")
        return None


enter_mount_namespace()
run_case(find_violation)
