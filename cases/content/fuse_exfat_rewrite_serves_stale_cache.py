"""On exFAT through FUSE, a notified write that keeps the size and mtime makes a new content version.

The owner is restarted first, because InodeWatches covers the files that one process has read last. `--control` does
not restore the mtime.
"""

import contextlib
import os
import subprocess
import sys
import time

from household import run_case, start_household, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
FILE_PATH = "/Devices/nas/travel/container.bin"
OLD_CONTENT, NEW_CONTENT = b"A" * 100_000, b"B" * 100_000
MODIFICATION_TIME_S = 1_500_000_000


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
    with start_household("nas", "laptop") as (root, nas, laptop):
        create_exfat_image(root / "travel.img", "64M")
        with mount_exfat_image(root / "travel.img", root / "travel") as drive:
            disk_path = drive / "container.bin"
            disk_path.write_bytes(OLD_CONTENT)
            os.utime(disk_path, (MODIFICATION_TIME_S, MODIFICATION_TIME_S))
            nas.add_volume(drive)
            for _ in range(2):
                wait_for_convergence(nas, laptop)
                if laptop.send_request("GET", "content", path=FILE_PATH) != (200, OLD_CONTENT):
                    raise RuntimeError(f"the initial read of {FILE_PATH} failed")
            nas.kill_process()
            nas.start_process()
            wait_for_convergence(nas, laptop)
            nas.rescan_volumes()
            if not nas.call_api("GET", "volumes")["volumes"][0]["fully_watched"]:
                raise RuntimeError("the volume has fully_watched=false")

            with open(disk_path, "r+b") as output:
                output.write(NEW_CONTENT)
            if not IS_CONTROL:
                os.utime(disk_path, (MODIFICATION_TIME_S, MODIFICATION_TIME_S))
            time.sleep(3)
            nas.rescan_volumes()
            laptop.run_cli("sync", "wait")
            status, content = laptop.send_request("GET", "content", path=FILE_PATH)
            nas.kill_process()
        if (status, content) != (200, NEW_CONTENT):
            return (
                f"with the owner connected and after a rescan, the read returned "
                f"{status} with {content[:8]!r}; the disk has {NEW_CONTENT[:8]!r}"
            )


run_case(find_violation)
