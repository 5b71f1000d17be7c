"""A file on one exFAT card is one copy if a host hashes it locked and another unlocked before they sync.

Cause: UnmarkedDiskMatcher ran only when a file was hashed, and neither host knew the other's volume then.
--control does not lock the card.
Found by: the developer of the content fixes, by reading the code.
"""

import shutil
import subprocess

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file
from household import wait_for_convergence, wait_until


def find_violation():
    with start_household("laptop", "desktop") as (root, laptop, desktop):
        image = root / "card.img"
        subprocess.run(["truncate", "--size=32M", image], check=True)
        subprocess.run(["mkfs.exfat", image], check=True, capture_output=True)
        with mount_file_system(root / "camera", "-t", "exfat-fuse", "-o", "loop", image) as card:
            write_file(card / "DCIM/wedding.raw", mtime=1_600_000_000)
        laptop.run_cli("sync", "pause")
        for device, options in [(laptop, "loop" if IS_CONTROL else "loop,ro"), (desktop, "loop")]:
            with mount_file_system(root / f"{device.name}-card", "-t", "exfat-fuse", "-o", options, image) as card:
                device.add_volume(shutil.copytree(card / "DCIM", root / f"{device.name}-import"))
                device.add_volume(card if device is laptop else card / "DCIM")
                device.wait_for_comparison()
        laptop.run_cli("sync", "resume")
        wait_for_convergence(laptop, desktop)
        wait_until(lambda: not laptop.call_api("GET", "status")["comparing"])
        (group,) = laptop.call_api("GET", "duplicates")["groups"]
        if len(group["entries"]) != 3:
            return f"3 files are listed as {len(group['entries'])} copies"


enter_mount_namespace()
run_case(find_violation)
