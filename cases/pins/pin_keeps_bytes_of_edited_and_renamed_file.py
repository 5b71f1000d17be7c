"""A ready pin has the bytes that the owner's disk had at its last scan.

Trigger: a pinned file without a digest is edited with its size and mtime kept, and renamed before the next scan.
Cause: the rename explains the new ctime, so the file keeps its content version until it is read from its owner.
--control omits the rename.
Found by: an independent test of 0.2.0, by reading the code.
"""

import os

from client_support import wait_for_ready_pins
from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence, wait_until


def count_revisions(device, path):
    details = device.stat_path(path)
    return len({details["revision"], *(revision["revision"] for revision in details["history"])})


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        path = root / "music/album/track.bin"
        write_file(path)
        nas.add_volume(root / "music")
        wait_for_convergence(nas, laptop)
        laptop.run_cli("pin", "/Devices/nas/music/album")
        wait_for_ready_pins(laptop)
        nas.stop_process()
        status = path.stat()
        with open(path, "r+b") as file:
            file.write(b"new title")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        if not IS_CONTROL:
            path = path.rename(path.with_name("title.bin"))
        nas.start_process()
        wait_for_convergence(nas, laptop)
        nas.wait_for_comparison()
        # The creation, the rename if any, and the edit.
        wait_until(lambda: count_revisions(nas, f"/Devices/nas/music/album/{path.name}") >= (2 if IS_CONTROL else 3))
        wait_for_convergence(nas, laptop)
        wait_for_ready_pins(laptop)
        nas.stop_process()
        response = laptop.send_request("GET", "content", path=f"/Devices/nas/music/album/{path.name}")
        if response != (200, path.read_bytes()):
            return f"the ready pin returns status {response[0]} with other bytes than the disk has"


run_case(find_violation)
