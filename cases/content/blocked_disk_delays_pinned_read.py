"""While a volume's disk blocks, its pinned file opens on another device, and the owner starts and serves the rest.

Cause: the owner waits 55 s for a read that began before its disk counted as blocked, and the reader waited with it.
--control does not stop the mount's daemon.
Found by: the independent test of blocked disks.
"""

import os
import signal
import subprocess
from pathlib import Path

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Device, Fixture, enter_private_mount_namespace, run_case, run_command

READ_TIMEOUT_S = 30


def mount_share(fixture: Fixture, branch: Path, mount_point: Path) -> subprocess.Popen:
    mount_point.mkdir()
    daemon = subprocess.Popen(["mergerfs", "-f", "-o", "cache.files=off,minfreespace=1M", branch, mount_point])
    fixture.callback(run_command, "umount", "--lazy", mount_point)
    fixture.callback(daemon.kill)
    if not wait_until(mount_point.is_mount):
        raise RuntimeError(f"mergerfs did not mount {mount_point}")
    return daemon


def check_read(device: Device, volume: str) -> str | None:
    try:
        result = device.send_request("GET", "content", timeout_s=READ_TIMEOUT_S, path=f"/Devices/nas/{volume}/file")
    except TimeoutError:
        return f"the read from {volume} did not end within {READ_TIMEOUT_S} s"
    return None if result == (200, b"content") else f"the read from {volume} returned {result}"


def find_violation(fixture: Fixture) -> str | None:
    enter_private_mount_namespace()
    for name in "branch", "healthy":
        (fixture.root / name).mkdir()
        (fixture.root / name / "file").write_text("content")
    daemon = mount_share(fixture, fixture.root / "branch", fixture.root / "share")
    nas = fixture.start_device("nas")
    laptop = fixture.start_device("laptop", nas)
    nas.add_volume(fixture.root / "share")
    nas.add_volume(fixture.root / "healthy")
    wait_for_convergence(nas, laptop)
    laptop.run_cli("pin", "--wait", "/Devices/nas/share/file")
    nas.kill_process()
    # Runs before the devices are killed, which can wait for the daemon.
    fixture.callback(os.kill, daemon.pid, signal.SIGCONT)
    if not IS_CONTROL:
        os.kill(daemon.pid, signal.SIGSTOP)
    nas.start_process()
    if not wait_until(lambda: laptop.list_connected_peers() == ["nas"]):
        return "the owner did not reconnect"
    if violation := check_read(laptop, "healthy") or check_read(laptop, "share"):
        return violation
    os.kill(daemon.pid, signal.SIGCONT)
    nas.rescan_volumes()
    # This read begins before the disk counts as blocked.
    if not IS_CONTROL:
        os.kill(daemon.pid, signal.SIGSTOP)
    return check_read(laptop, "share")


run_case(find_violation)
