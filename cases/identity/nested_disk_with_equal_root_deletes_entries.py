"""Another disk at a nested mount point deletes nothing, also if both were formatted in the same second.

Cause: their roots have one inode number and birth time, and only those were compared.
--control gives the second root another birth time.
Found by: a script that created two tmpfs mounts within one kernel tick.
"""

import os
import subprocess

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file

FORMAT_TIME_S = 1_700_000_000


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        first_image, second_image, mount_point = root / "first.img", root / "second.img", root / "data/usb"
        for image, offset_s in (first_image, 0), (second_image, 60 if IS_CONTROL else 0):
            environment = {**os.environ, "E2FSPROGS_FAKE_TIME": str(FORMAT_TIME_S + offset_s)}
            subprocess.run(["mkfs.ext4", "-q", image, "600M"], check=True, capture_output=True, env=environment)
        write_file(root / "data/readme.txt")
        with mount_file_system(mount_point, "-o", "loop", second_image):
            write_file(mount_point / "Photos/other.jpg")
        with mount_file_system(mount_point, "-o", "loop", first_image):
            write_file(mount_point / "Photos/beach.jpg")
            nas.add_volume(root / "data")
            nas.stop_process()
        with mount_file_system(mount_point, "-o", "loop", second_image):
            nas.start_process()
            nas.rescan_volumes()
            names = nas.list_names("/Devices/nas/data/usb/Photos")
        return None if names == ["beach.jpg"] else f"the first disk's directory lists {names}"


enter_mount_namespace()
run_case(find_violation)
