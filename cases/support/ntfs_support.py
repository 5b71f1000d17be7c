"""Backup drives under ntfs-3g, which reports neither birth times nor a file system ID."""

import os
import subprocess
from pathlib import Path

from disk_support import mount_file_system, start_household, write_file

FILE_COUNT = 20
UDEV_DIRECTORY = Path("/run/udev/data")


def publish_uuid(image: Path, mount_point: Path) -> None:
    """Writes the database entry that udev would for the block device at `mount_point`."""
    uuid = subprocess.check_output(["blkid", "-p", "-o", "value", "-s", "UUID", image], text=True).strip()
    device = mount_point.stat().st_dev
    UDEV_DIRECTORY.mkdir(parents=True, exist_ok=True)
    (UDEV_DIRECTORY / f"b{os.major(device)}:{os.minor(device)}").write_text(f"E:ID_FS_UUID={uuid}\n")


def find_miscounted_drives(has_udev: bool) -> str | None:
    """Adds two equal drives in turn. The caller must be in its own mount namespace."""
    with mount_file_system(Path("/run"), "-t", "tmpfs", "tmpfs"), start_household("laptop") as (root, laptop):
        for index in range(FILE_COUNT):
            write_file(root / "Photos" / f"{index}.raw", 10_000 + index)
        laptop.add_volume(root / "Photos")
        for name in ("first", "second"):
            image = root / f"{name}.img"
            subprocess.run(["truncate", "-s", "64M", image], check=True)
            subprocess.run(["mkntfs", "--quick", "--force", image], check=True, capture_output=True)
            with mount_file_system(root / name, "-t", "ntfs-3g", "-o", "loop", image) as drive:
                if has_udev:
                    publish_uuid(image, drive)
                # The files of the marker vary, and would shift the inode numbers.
                (drive / "Photos").mkdir()
                subprocess.run(["cp", "-a", *sorted(root.glob("Photos/*.raw")), drive / "Photos"], check=True)
                laptop.call_api("POST", "volumes", {"path": str(drive / "Photos"), "name": name})
                laptop.wait_for_comparison()
                laptop.stop_process()
            laptop.start_process()
        file_count = laptop.call_api("GET", "du")["file_count"]
        return None if file_count == 3 * FILE_COUNT else f"du counts {file_count} of {3 * FILE_COUNT} files"
