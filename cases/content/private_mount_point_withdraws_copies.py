"""A confirmed copy serves the file of an unmounted disk, also if the device may not enter the empty mount point.

Cause: UnscannedCopies and VerifiedFiles took the denied access for a private directory of the disk.
--control makes the mount point readable.
Found by: the independent test of the fixes for copies.
"""

import os
import shutil

from client_support import require
from disk_support import (
    IS_CONTROL,
    create_drive,
    enter_mount_namespace,
    restart_without_capabilities,
    run_case,
    start_household,
    write_file,
)
from household import wait_until


def find_violation():
    with start_household("nas") as (root, nas):
        restart_without_capabilities(nas, root)
        mount_point, backup = root / "srv/usb", root / "srv/backup/beach.raw"
        write_file(backup)
        os.mkdir(mount_point, 0o755 if IS_CONTROL else 0)
        with create_drive(mount_point):
            shutil.copy2(backup, mount_point)
            nas.add_volume(root / "srv")
            require(wait_until(lambda: nas.call_api("GET", "duplicates")["groups"]), "the files were not compared")
        nas.wait_for_comparison()
        status, content = nas.send_request("GET", "content", path="/Devices/nas/srv/usb/beach.raw")
        if content != backup.read_bytes():
            return f"the read of the unmounted disk's file returned {status}: {content[:200]}"


enter_mount_namespace()
run_case(find_violation)
