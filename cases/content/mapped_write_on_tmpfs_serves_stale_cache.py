"""One content version has one content.

On tmpfs, a write to a page that is already mapped for writing changes no timestamp. The owner must therefore compare
the checksums of a complete cache with the bytes. --control writes with pwrite.

Found by: the developer of the content fixes.
"""

import mmap
import os

from client_support import IS_CONTROL, require
from disk_support import enter_mount_namespace, mount_file_system
from household import run_case, start_household, wait_for_convergence


def read_content(device):
    status, content = device.send_request("GET", "content", path="/Devices/nas/memory/database")
    require(status == 200, f"GET content returned {status}: {content[:300]}")
    return content


def find_violation():
    with (
        start_household("nas", "laptop") as (root, nas, laptop),
        mount_file_system(root / "memory", "-t", "tmpfs", "tmpfs") as volume,
        open(volume / "database", "w+b", 0) as file,
    ):
        file.truncate(3)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"old"
            nas.add_volume(volume)
            wait_for_convergence(nas, laptop)
            require(read_content(laptop) == b"old", "the first read did not return the initial bytes")
            if IS_CONTROL:
                os.pwrite(file.fileno(), b"new", 0)
            else:
                mapping[:] = b"new"
            nas.rescan_volumes()
            if read_content(laptop) != b"new":
                return "after a rescan, the connected laptop read the replaced bytes"


enter_mount_namespace()
run_case(find_violation)
