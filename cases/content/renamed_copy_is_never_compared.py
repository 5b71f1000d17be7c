"""A copy is found whatever its name and mtime, and again after a rename and a restart.

`whereis --verify` also finds one of another kind, which the report counts as uncompared until then.
Cause: only an equal name, mtime or capture date nominated a file.
--control gives the first copy the original's mtime.
"""

import json
import os
import random
from datetime import datetime

from disk_support import IS_CONTROL, run_case, start_household
from household import wait_for_convergence, wait_until

TREE_PATH = "/Devices/nas/films/movie.mp4"


def get_verification_times(report: dict) -> list[datetime]:
    return [datetime.fromisoformat(entry["verified"]) for entry in report["entries"]]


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
        earlier_time = max(get_verification_times(nas.call_api("GET", "whereis", path=TREE_PATH)))
        report = json.loads(nas.run_cli("whereis", "--verify", "--json", TREE_PATH).stdout)
        if (report["match"], report["file_count"], report["uncompared_count"]) != ("confirmed", 3, 0):
            return f"--verify did not confirm the copy of another kind: {report}"
        if min(get_verification_times(report)) <= earlier_time:
            return f"--verify left a verification time at or before {earlier_time}: {report}"
    return None


run_case(lambda: find_violation(5000) or find_violation(5 << 20))
