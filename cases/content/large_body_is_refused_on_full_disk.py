"""A request body of any allowed size is read on a full disk.

Cause: Exchange.readBody refused a body of 4 KiB or more that BodySpool could not store.
Found by: the developer of the HTTP server, by reading the code.
"""

import contextlib
import os
import tempfile
from pathlib import Path

from disk_support import enter_mount_namespace, mount_file_system, run_case
from household import Device


def find_violation():
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        root = stack.enter_context(mount_file_system(Path(directory), "-t", "tmpfs", "-o", "size=64M", "tmpfs"))
        nas = Device(root, "nas", "512m")
        stack.callback(nas.kill_process)
        nas.run_cli("init", "--name", "nas")
        nas.start_process()
        with contextlib.suppress(OSError):
            (root / "filler").write_bytes(bytes(64 << 20))
        for free_bytes in (0, 8192):
            os.truncate(root / "filler", (root / "filler").stat().st_size - free_bytes)
            # The server names an unknown member only after it has parsed the whole body.
            body = {"edits": list(range(20_000)), "last_member": 0}
            status, content = nas.send_request("POST", "edits", body)
            if status != 400 or b"last_member" not in content:
                return f"with {free_bytes} bytes free, the body was not parsed: {status} {content[:300]}"


enter_mount_namespace()
run_case(find_violation)
