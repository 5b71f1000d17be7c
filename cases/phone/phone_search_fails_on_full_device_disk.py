"""Reads work on a full disk, so a connected phone must be able to search. Mounts a tmpfs in a private mount namespace.

Cause: a search result that is newer than the stored tree waits for a sync, for which the device used to write to its
disk. --control does not fill the disk.

Found by: the independent test of phones and access, on bf24f69.
"""


import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from household import start_household, wait_until
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files


def find_violation():
    if "--in-namespace" not in sys.argv:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--mount",
                *(["--map-root-user"] if os.geteuid() else []),
                sys.executable,
                *sys.argv,
                "--in-namespace",
            ],
        )
    with tempfile.TemporaryDirectory() as mount_point, contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", mount_point], check=True)
        stack.callback(subprocess.run, ["umount", mount_point])
        root, nas = stack.enter_context(start_household("nas"))
        nas.process.terminate()
        nas.process.wait()
        nas.home = shutil.copytree(nas.home, Path(mount_point, "home"))
        nas.start_process()
        nas.call_api("POST", "sync/accept-stale")
        write_files(root / "disk", {"ticket.txt": "1"})
        nas.add_volume(root / "disk")
        phone = stack.enter_context(start_phone(root, nas))
        phone.disconnect_network()
        write_files(root / "disk", {"new.txt": "22"})
        nas.rescan_volumes()
        with contextlib.suppress(OSError), open(Path(mount_point, "filler"), "wb", buffering=0) as filler:
            while not IS_CONTROL:
                filler.write(bytes(1 << 20))

        phone.connect_network()
        phone.open_view("files", rule="ticket")
        if not wait_until(lambda: "ticket.txt" in phone.get_texts(".entry-name"), 20):
            return (
                f"GET /v1/search returns {nas.send_request('GET', 'search', rule='ticket')[0]}, "
                f"but the phone shows {phone.get_text('main')[:140]!r}"
            )


run_phone_case(find_violation)
