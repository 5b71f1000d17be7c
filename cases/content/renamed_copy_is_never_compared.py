"""A copy is found whatever its name and mtime, and again after a rename and a restart.

The report counts one of another kind as uncompared.
Cause: only an equal name, mtime or capture date nominated a file.
--control gives the first copy the original's mtime.
"""

import os
import random

from disk_support import IS_CONTROL, run_case, start_household
from household import wait_for_convergence, wait_until

TREE_PATH = "/Devices/nas/films/movie.mp4"


def find_violation(size: int) -> str | None:
    with start_household("nas", "laptop") as (root, nas, laptop):
        content = random.Random(size).randbytes(size)
        for name, day in ("films/movie.mp4", 1), ("backup/wedding.mp4", 1 if IS_CONTROL else 2), ("backup/blob", 3):
            (root / name).parent.mkdir(exist_ok=True)
            (root / name).write_bytes(content)
            os.utime(root / name, (day * 86_400, day * 86_400))
        nas.add_volume(root / "films")
        laptop.add_volume(root / "backup")

        def has_copies(*names: str) -> bool:
            report = nas.call_api("GET", "whereis", path=TREE_PATH)
            return report["match"] == "confirmed" and {entry["name"] for entry in report["entries"]} == set(names)

        if not wait_until(lambda: has_copies("movie.mp4", "wedding.mp4")):
            return f"the copy of {size} bytes with another name and mtime was not confirmed"
        laptop.stop_process()
        (root / "backup/wedding.mp4").rename(root / "backup/party.mp4")

        laptop.start_process()
        laptop.rescan_volumes()
        laptop.send_request("GET", "content", path="/Devices/laptop/backup/party.mp4")
        laptop.stop_process()
        laptop.start_process()
        if not wait_until(lambda: has_copies("movie.mp4", "party.mp4")):
            return f"the copy of {size} bytes was forgotten after a rename and a restart"
        wait_for_convergence(nas, laptop)
        if "Not compared with 1 file" not in nas.run_cli("whereis", TREE_PATH).stdout:
            return "whereis does not mention the uncompared file"
    return None


run_case(lambda: find_violation(5000) or find_violation(5 << 20))
