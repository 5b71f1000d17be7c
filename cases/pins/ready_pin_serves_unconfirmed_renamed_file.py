"""A ready pin has the bytes that the owner's disk had at the last scan that the device knows of.

Trigger: a pinned file without copies is edited with its size and mtime kept, and renamed before the next scan.
The rename arrives in a bundle while the owner is off.
Cause: without a digest, the file kept its content version until its owner confirmed it.
--control omits the rename.
Found by: the review of the fix for edited and renamed files.
"""

import os

from client_support import require, wait_for_ready_pins
from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence, wait_until

PIN_UPDATE_TIMEOUT_S = 10


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        path = root / "music/album/track.bin"
        write_file(path)
        # The smallest file of a pinned directory is hashed for its sample in any case.
        path.with_name("cover.txt").write_text("cover")
        old_content = path.read_bytes()
        nas.add_volume(root / "music")
        wait_for_convergence(nas, laptop)
        laptop.run_cli("pin", "/Devices/nas/music/album")
        wait_for_ready_pins(laptop)
        nas.stop_process()
        laptop.stop_process()

        status = path.stat()
        with open(path, "r+b") as file:
            file.write(b"new title")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        if not IS_CONTROL:
            path = path.rename(path.with_name("title.bin"))
        tree_path = f"/Devices/nas/music/album/{path.name}"
        nas.start_process()
        nas.wait_for_comparison()
        revision = nas.stat_path(tree_path)["revision"]
        nas.run_cli("bundle", "export", root / "bundle")
        nas.stop_process()

        laptop.start_process()
        laptop.run_cli("bundle", "import", root / "bundle")
        require(laptop.stat_path(tree_path)["revision"] == revision, f"the bundle did not deliver revision {revision}")

        def read_file():
            return laptop.send_request("GET", "content", path=tree_path)

        if not wait_until(lambda: read_file() != (200, old_content), PIN_UPDATE_TIMEOUT_S):
            if wait_until(lambda: laptop.call_api("GET", "pins")["ready"]):
                return "the ready pin returns the bytes from before the edit"


run_case(find_violation)
