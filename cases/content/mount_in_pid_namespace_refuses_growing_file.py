"""A file that keeps growing opens in a mount that runs in its own PID namespace.

Cause: the kernel repeats an open only once, and reports the thread ID 0 for every caller outside the namespace, so
the mount cannot keep the first attempt's version for the repetition.
--control runs the mount in the reader's namespace. Needs root.
Found by: the review of the mount's repeated opens.
"""

import concurrent.futures
import errno
import os
import subprocess
import sys
import time

from client_support import IS_CONTROL, mount_tree
from household import run_case, start_household

READER_COUNT = 8
TIMEOUT_S = 5 if IS_CONTROL else 60
APPEND_SCRIPT = "import os, time\nwhile os.write(1, b'line\\n'): time.sleep(0.03)"


def find_refused_open(mounted_path, mount_log_path):
    """Ignores the owner's refusals of a file that keeps changing, which the mount logs in any namespace."""
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        log_size = mount_log_path.stat().st_size
        try:
            os.close(os.open(mounted_path, os.O_RDONLY))
        except OSError as error:
            if error.errno != errno.ESTALE or mount_log_path.stat().st_size == log_size:
                return f"an open of a growing file gives {errno.errorcode[error.errno]}"


def run_readers(mounted_path, mount_log_path):
    with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
        readers = [executor.submit(find_refused_open, mounted_path, mount_log_path) for _ in range(READER_COUNT)]
        return next(filter(None, [reader.result() for reader in readers]), None)


def find_violation():
    with start_household("nas") as (root, nas):
        log_path = root / "media/log.txt"
        log_path.parent.mkdir()
        log_path.write_text("line\n")
        nas.add_volume(log_path.parent)
        command_prefix = () if IS_CONTROL else ("unshare", "--pid", "--kill-child")
        with mount_tree(nas, root / "mount", command_prefix) as mount_point, open(log_path, "ab") as log:
            with subprocess.Popen([sys.executable, "-c", APPEND_SCRIPT], stdout=log) as writer:
                try:
                    mount_log_path = nas.log_path.with_suffix(".mount.log")
                    return run_readers(mount_point / "Devices/nas/media/log.txt", mount_log_path)
                finally:
                    writer.kill()


run_case(find_violation)
