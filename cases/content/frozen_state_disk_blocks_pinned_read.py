"""A pinned file opens, and `status` has a warning, while every write to the state directory blocks.

Cause: a cache file was opened for writing, under a lock that all reads share.
--control does not freeze the file system, and expects no warning.
Found by: the developer of the disk queues, by reading the code.
"""

import os

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Device, Fixture, run_case, run_command

PATH = "/Devices/nas/files/video"


def has_warning(device: Device) -> bool:
    return any(f"{device.home} does not answer" in warning for warning in device.get_status()["errors"])


def find_violation(fixture: Fixture) -> str | None:
    mount_point = fixture.create_file_system("state").mount_point
    nas = fixture.start_device("nas")
    laptop = fixture.start_device("laptop", nas, home=mount_point / "home")
    expected = os.urandom(3_000_000)
    (fixture.root / "files").mkdir()
    (fixture.root / "files/video").write_bytes(expected)
    nas.add_volume(fixture.root / "files")
    wait_for_convergence(nas, laptop)
    laptop.run_cli("pin", "--wait", PATH)
    nas.kill_process()
    if not mount_point.is_mount():
        raise RuntimeError(f"{mount_point} is not a mount point")
    if not IS_CONTROL:
        run_command("fsfreeze", "--freeze", mount_point)
    try:
        for _ in range(3):
            status_code, content = laptop.send_request("GET", "content", timeout_s=30, path=PATH)
            if (status_code, content) != (200, expected):
                return f"the read returned {status_code} {content[:200]!r}"
        if not IS_CONTROL and not wait_until(lambda: has_warning(laptop), 30):
            return "status has no warning"
    except TimeoutError:
        return "a request did not end in time"
    finally:
        if not IS_CONTROL:
            run_command("fsfreeze", "--unfreeze", mount_point)
    return None if wait_until(lambda: not has_warning(laptop), 30) else "the warning has not ended"


run_case(find_violation)
