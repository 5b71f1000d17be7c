"""An open in the owner's mount gets no version that was replaced before the call.

Trigger: the mount runs in its own PID namespace, and several threads outside it open a file that is being saved.
Cause: the kernel reports the thread ID 0 for all of them, so the mount cannot keep an opened version for one of
them. --control runs the mount in the readers' namespace. Needs root.

Found by: the review of the mount's repeated opens, on d0cda543.
"""

import concurrent.futures
import errno
import threading
import time

from client_support import IS_CONTROL, mount_tree
from household import run_case, start_household

READER_COUNT = 8
SAVE_INTERVAL_S = 0.05
TIMEOUT_S = 10 if IS_CONTROL else 60


def find_replaced_version(note_path, temporary_path, mounted_path):
    saved_version, stop_event = 0, threading.Event()

    def read_versions():
        while not stop_event.wait(0.01):
            minimum_version = saved_version
            try:
                if (version := int(mounted_path.read_text())) < minimum_version:
                    stop_event.set()
                    return f"an open returned the replaced version {version}, expected at least {minimum_version}"
            except OSError as error:
                if error.errno != errno.ESTALE:
                    raise

    with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
        readers = [executor.submit(read_versions) for _ in range(READER_COUNT)]
        deadline = time.monotonic() + TIMEOUT_S
        try:
            while not stop_event.wait(SAVE_INTERVAL_S) and time.monotonic() < deadline:
                temporary_path.write_text(str(saved_version + 1))
                temporary_path.replace(note_path)
                saved_version += 1
        finally:
            stop_event.set()
        return next(filter(None, [reader.result() for reader in readers]), None)


def find_violation():
    with start_household("nas") as (root, nas):
        note_path = root / "media/note.txt"
        note_path.parent.mkdir()
        note_path.write_text("0")
        nas.add_volume(note_path.parent)
        command_prefix = () if IS_CONTROL else ("unshare", "--pid", "--kill-child")
        with mount_tree(nas, root / "mount", command_prefix) as mount_point:
            return find_replaced_version(note_path, root / "temporary", mount_point / "Devices/nas/media/note.txt")


run_case(find_violation)
