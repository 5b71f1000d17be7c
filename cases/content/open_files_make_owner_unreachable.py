"""Idle open files in one device's mount do not make their owner unreachable for other devices.

Each holds a content stream, and there are more than the owner's limit. `--control` closes each descriptor at once.
"""

import contextlib
import json
import os
import time

from client_support import IS_CONTROL, mount_tree
from household import run_case, start_household, wait_for_convergence

DESCRIPTOR_COUNT = 300


def find_violation():
    with start_household("nas", "desktop", "laptop") as (root, nas, desktop, laptop):
        volume = root / "media"
        volume.mkdir()
        for index in range(DESCRIPTOR_COUNT):
            (volume / f"clip-{index}.bin").touch()
            os.truncate(volume / f"clip-{index}.bin", 100_000_000 + index)
        (volume / "letter.txt").write_text("letter")
        nas.add_volume(volume)
        wait_for_convergence(nas, desktop, laptop)
        desktop.call_api("PUT", "cache", size="10MB")  # Limits only the disk space of this case.
        with mount_tree(desktop, root / "mount") as mount_point, contextlib.ExitStack() as open_files:
            failed_open_count = 0
            for index in range(DESCRIPTOR_COUNT):
                try:
                    open_files.enter_context(open(mount_point / f"Devices/nas/media/clip-{index}.bin", "rb", 0))
                except OSError:
                    failed_open_count += 1
                if IS_CONTROL:
                    open_files.close()
            time.sleep(10)
            status, body = laptop.send_request("GET", "content", path="/Devices/nas/media/letter.txt")
        if status != 200:
            return (
                f"10 s after the desktop opened {DESCRIPTOR_COUNT} files "
                f"({failed_open_count} failed), the laptop's read from the idle, "
                f"connected owner gets {status}: {json.loads(body)['detail']}"
            )


run_case(find_violation)
