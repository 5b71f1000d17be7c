"""On a case-insensitive file system, a name whose letter case changed leaves the tree.

The drive is edited at a second mount point, which stands for another computer: one file and one directory are
renamed, and one file is deleted and written again. `--control` uses new names that differ in more than case.
"""

import contextlib
import os
import subprocess
import sys

from household import run_case, start_household, wait_until

IS_CONTROL = "--control" in sys.argv
VOLUME_PATH = "/Devices/laptop/travel"
NAME_PREFIX = "new " if IS_CONTROL else ""


def run_command(*arguments):
    subprocess.run(arguments, check=True, capture_output=True)


def create_exfat_image(image, size):
    run_command("truncate", "-s", size, image)
    run_command("mkfs.exfat", image)


@contextlib.contextmanager
def mount_exfat_image(image, mount_point):
    mount_point.mkdir(exist_ok=True)
    run_command("mount", "-t", "exfat-fuse", "-o", "loop", image, mount_point)
    try:
        yield mount_point
    finally:
        if not wait_until(
            lambda: subprocess.run(["umount", mount_point], capture_output=True).returncode == 0, timeout_s=5
        ):
            run_command("umount", "--lazy", mount_point)


def find_violation():
    with start_household("laptop") as (root, laptop):
        image = root / "travel.img"
        create_exfat_image(image, "64M")
        with mount_exfat_image(image, root / "travel") as drive:
            (drive / "photos").mkdir()
            (drive / "photos/wedding.jpg").write_bytes(os.urandom(9000))
            (drive / "IMG_1.JPG").write_bytes(os.urandom(8000))
            (drive / "Report.txt").write_text("first report")
            laptop.add_volume(drive)

        with mount_exfat_image(image, root / "other-computer") as drive:
            for old_name, new_name in ("photos", "Photos"), ("IMG_1.JPG", "IMG_1.jpg"):
                (drive / old_name).rename(drive / "temporary").rename(drive / (NAME_PREFIX + new_name))
            (drive / "Report.txt").unlink()
            (drive / (NAME_PREFIX + "report.txt")).write_text("second, longer report")

        with mount_exfat_image(image, root / "travel") as drive:
            laptop.kill_process()
            laptop.start_process()
            wait_until(lambda: laptop.send_request("POST", "volumes/rescan")[0] == 200)
            laptop.rescan_volumes()
            copies = wait_until(lambda: laptop.call_api("GET", "duplicates")["groups"], timeout_s=15)
            listed_names = [entry["name"] for entry in laptop.call_api("GET", "list", path=VOLUME_PATH)["entries"]]
            expected_names = [name for name in os.listdir(drive) if name != ".hometree"]
            laptop.kill_process()
        if copies or sorted(listed_names) != sorted(expected_names):
            return (
                f"the drive has {sorted(expected_names)}, the tree lists {listed_names}; "
                f"{len(copies)} files that exist once are reported as duplicates"
            )


run_case(find_violation)
