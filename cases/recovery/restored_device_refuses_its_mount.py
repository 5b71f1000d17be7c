#!/usr/bin/env python3
"""`mount` exits on a restored device whose status is `ready`, while it waits for a member that is off.

Promise (docs/mount.md): the mount outlasts its device's outages, and answers again afterwards.

Trigger: the NAS is restored, and the desktop, which has the lost change, is off when the mount starts. With --control
the laptop has the change, and supplies it first.

Cause: MountCommand ended at any failure of its first request, including `replica_behind`.
"""

import contextlib
import os
from pathlib import Path

from client_support import start_cli
from disk_support import IS_CONTROL, run_case, start_household
from history_support import restore_beside_outdated_peer
from household import wait_until


def list_names(directory):
    with contextlib.suppress(OSError):
        return os.listdir(directory)
    return []


def find_violation():
    with start_household("nas", "desktop", "laptop") as (root, nas, desktop, laptop):
        restore_beside_outdated_peer(root, nas, desktop, laptop, lambda: nas.create_album("/Lost"))
        if IS_CONTROL:
            wait_until(lambda: nas.send_request("GET", "list", path="/")[0] == 200)
        mount_point = root / "mount"
        process = start_cli(nas, "mount", mount_point)
        try:
            wait_until(lambda: process.poll() is not None or f" {mount_point} " in Path("/proc/mounts").read_text())
            if process.poll() is not None:
                return f"expected a mount; the command exited with {process.returncode}"
            if (names := list_names(mount_point)) and "Lost" not in names:
                return f"expected /Lost or EIO; the mount lists {names}"
            desktop.start_process()
            if not wait_until(lambda: "Lost" in list_names(mount_point)):
                return "expected /Lost in the mount after the desktop's return"
            return None
        finally:
            process.terminate()
            process.wait()


run_case(find_violation)
