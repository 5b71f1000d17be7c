"""A file on one exFAT disk has one copy, also if the disk is write-protected on its first host and not on its second.

Cause: the first host could write no marker, so VolumeOrigins finds nothing that connects the two volumes.
--control uses ext4.

Found by: the developer of the content fixes.
"""

import subprocess

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file
from household import wait_for_convergence, wait_until


def find_violation():
    with start_household("laptop", "desktop") as (root, laptop, desktop):
        image = root / "disk.img"
        subprocess.run(["truncate", "--size=32M", image], check=True)
        subprocess.run(["mkfs.ext4" if IS_CONTROL else "mkfs.exfat", image], check=True, capture_output=True)
        type_arguments = ["-t", "ext4" if IS_CONTROL else "exfat-fuse"]
        with mount_file_system(root / "camera", *type_arguments, "-o", "loop", image) as disk:
            # Only files of equal size are fingerprinted.
            for name in ("wedding.raw", "party.raw"):
                write_file(disk / name, 20_000)
        for device, options in [(laptop, "loop,ro"), (desktop, "loop")]:
            with mount_file_system(root / f"{device.name}-card", *type_arguments, "-o", options, image) as disk:
                device.add_volume(disk)
                device.wait_for_comparison()
                wait_for_convergence(laptop, desktop)
        wait_until(lambda: laptop.call_api("GET", "duplicates")["groups"], 3)
        for group in laptop.call_api("GET", "duplicates")["groups"]:
            report = laptop.run_cli("whereis", group["entries"][0]["path"]).stdout
            return f"one file on one disk is reported as: {' '.join(report.split())}"


enter_mount_namespace()
run_case(find_violation)
