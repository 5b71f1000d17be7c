"""A program that waits for content in the mount ends when it is killed.

Cause: the kernel keeps the process until the mount replies, and the mount ignored FUSE_INTERRUPT.
--control does not freeze the device.
Found by: the review of public bug reports and external interfaces.
"""

import signal
import subprocess
import sys
import time

from client_support import IS_CONTROL, mount_tree, require
from disk_support import write_file
from household import run_case, start_household, wait_until

# Each read is a seek, and so needs a new request to the device.
READER = "import os, sys\nfile = os.open(sys.argv[1], os.O_RDONLY)\nprint(flush=True)\nwhile True: os.pread(file, 1, 9)"


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_file(root / "disk/archive.bin", 1000)
        nas.add_volume(root / "disk")
        with mount_tree(nas, root / "mount") as mount_point:
            command = [sys.executable, "-c", READER, mount_point / "Devices/nas/disk/archive.bin"]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as reader:
                try:
                    require(reader.stdout.readline(), "the reader did not open the file")
                    if not IS_CONTROL:
                        nas.process.send_signal(signal.SIGSTOP)
                        time.sleep(1)  # The kernel itself drops a request that the mount has not received.
                    require(reader.poll() is None, "the reader ended before SIGKILL")
                    reader.kill()
                    has_ended = wait_until(lambda: reader.poll() is not None, 10)
                finally:
                    nas.process.send_signal(signal.SIGCONT)
                    reader.kill()
    return None if has_ended else "the reader was still running 10 s after SIGKILL"


run_case(find_violation)
