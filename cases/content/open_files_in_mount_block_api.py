"""Idle open files in a mount block neither listings nor the status.

A program keeps more files open than the device accepts connections, so the mount must not hold a response for each.
--control closes each file after its read.

Found by: the independent test of the mount.
"""

import os
import resource

from client_support import mount_tree
from disk_support import IS_CONTROL, run_case, start_household

FILE_COUNT = 2100
TIMEOUT_S = 20


def find_violation():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_household("laptop") as (root, laptop):
        volume = root / "logs"
        volume.mkdir()
        for index in range(FILE_COUNT):
            with open(volume / f"{index}.log", "wb") as file:
                file.truncate(100_000 + index)
        laptop.add_volume(volume)
        descriptors = []
        with mount_tree(laptop, root / "mount") as mount:
            try:
                for index in range(FILE_COUNT):
                    try:
                        descriptors.append(os.open(mount / f"Devices/laptop/logs/{index}.log", os.O_RDONLY))
                        os.read(descriptors[-1], 10)
                    except OSError:
                        break
                    if IS_CONTROL:
                        os.close(descriptors.pop())
                try:
                    laptop.send_request("GET", "status", timeout_s=TIMEOUT_S)
                except TimeoutError:
                    return f"with {len(descriptors)} idle open files, GET /v1/status has no answer after {TIMEOUT_S} s"
            finally:
                for descriptor in descriptors:
                    os.close(descriptor)


run_case(find_violation)
