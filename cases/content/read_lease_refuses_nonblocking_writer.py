"""A device does not make another program's open of a user's file fail.

After a chmod to the same mode, LinuxFileSystem holds a read lease for an instant, during which the kernel refuses an
open for writing with O_NONBLOCK. strace prolongs that instant. --control changes the mode, which needs no lease.

Found by: the independent test of the clients.
"""
# Expected failure: failed with EAGAIN

import os
import subprocess
from pathlib import Path

from client_support import IS_CONTROL, require
from household import run_case, start_household, wait_until


def find_violation():
    with start_household("nas") as (root, nas):
        path = root / "disk/log.txt"
        path.parent.mkdir()
        path.write_text("content")
        path.chmod(0o644)
        nas.add_volume(path.parent)
        require(nas.send_request("GET", "content", path="/Devices/nas/disk/log.txt")[0] == 200, "the read failed")
        command = ["strace", "-f", "-o", os.devnull, "-p", str(nas.process.pid), "-P", path.resolve()]
        command += ["-e", "trace=fcntl", "-e", "inject=fcntl:delay_exit=3000000"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
            try:
                require("attached" in tracer.stderr.readline(), "strace did not attach")
                path.chmod(0o600 if IS_CONTROL else 0o644)
                wait_until(lambda: f":{path.stat().st_ino} " in Path("/proc/locks").read_text(), 30)
                os.close(os.open(path, os.O_WRONLY | os.O_NONBLOCK))
            except BlockingIOError:
                return "an open for writing failed with EAGAIN"
            finally:
                tracer.terminate()


run_case(find_violation)
