"""While a volume's mount blocks during a read, a stopped `serve` can be started again, and exits with the block's end.

Cause: Linux makes the close of a file on a FUSE mount wait for its daemon, and no signal ends that wait.
--control does not stop the mount's daemon.
Found by: the independent test of blocked disks.
"""

import contextlib
import os
import signal
import subprocess
import threading
from pathlib import Path

from household import wait_until
from network_support import IS_CONTROL, Device, Fixture, enter_private_mount_namespace, run_case, run_command

EXIT_TIMEOUT_S = 30
FILE_BYTES = 64 << 30


def has_open_file(device: Device, path: Path) -> bool:
    for descriptor in Path(f"/proc/{device.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if descriptor.readlink() == path:
                return True
    return False


def request_digest(device: Device) -> None:
    with contextlib.suppress(OSError):
        device.send_request("POST", "digest", path="/Devices/nas/share/file")


def find_violation(fixture: Fixture) -> str | None:
    enter_private_mount_namespace()
    branch, share = fixture.root / "branch", fixture.root / "share"
    branch.mkdir()
    share.mkdir()
    run_command("truncate", "-s", str(FILE_BYTES), branch / "file")
    daemon = subprocess.Popen(["mergerfs", "-f", "-o", "cache.files=off,minfreespace=1M", branch, share])
    fixture.callback(run_command, "umount", "--lazy", share)
    fixture.callback(daemon.kill)
    if not wait_until(share.is_mount):
        raise RuntimeError(f"mergerfs did not mount {share}")
    nas = fixture.start_device("nas")
    nas.add_volume(share)
    threading.Thread(target=request_digest, args=(nas,), daemon=True).start()
    if not wait_until(lambda: has_open_file(nas, share / "file")):
        raise RuntimeError("the device did not open the file")
    # Runs before the device is killed, which can wait for the daemon.
    fixture.callback(os.kill, daemon.pid, signal.SIGCONT)
    if not IS_CONTROL:
        os.kill(daemon.pid, signal.SIGSTOP)
    stopped = nas.process
    stopped.terminate()
    wait_until(lambda: stopped.poll() is not None, EXIT_TIMEOUT_S)
    nas.start_process()
    if nas.list_names("/Devices/nas/share") != ["file"]:
        return "the restarted device does not list the file"
    os.kill(daemon.pid, signal.SIGCONT)
    has_exited = wait_until(lambda: stopped.poll() is not None, EXIT_TIMEOUT_S)
    return None if has_exited else f"serve has not exited {EXIT_TIMEOUT_S} s after the mount answered"


run_case(find_violation)
