"""A copy on this device is preferred to a reachable owner, which then only confirms the revision (docs/reports.md).

Trigger: a client reads a file of more than 64 MiB in ranges of 1 MiB, on a device that has a confirmed copy.
Cause: each request starts to hash the copy in the background, reads its first bytes from the owner meanwhile, and
cancels the hashing when PreferredCopyReader is closed. 0.4.0 reads every range from the copy.
--control uses a file of 64 MiB.
"""

from pathlib import Path

from client_support import open_content, require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import run_shell, wait_for_comparisons

TREE_PATH = "/Devices/nas/media/film.bin"
MIB = 1 << 20
RANGE_COUNT = 40


def get_read_bytes(device):
    return int(Path(f"/proc/{device.process.pid}/io").read_text().split()[1])


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "media/film.bin", (64 if IS_CONTROL else 65) * MIB, mtime=1_600_000_000)
        run_shell("mkdir videos; cp media/film.bin videos", root)
        nas.add_volume(root / "media")
        laptop.add_volume(root / "videos")
        wait_for_comparisons(nas, laptop)
        require(laptop.call_api("GET", "whereis", path=TREE_PATH)["match"] == "confirmed", "no confirmed copy")
        initial_bytes = get_read_bytes(nas)
        for start in range(0, RANGE_COUNT * MIB, MIB):
            with open_content(laptop, TREE_PATH, {"Range": f"bytes={start}-{start + MIB - 1}"}) as response:
                require(len(response.read()) == MIB, "a range was incomplete")
        if (read_mib := (get_read_bytes(nas) - initial_bytes) // MIB) > RANGE_COUNT // 4:
            return f"expected the ranges from the local copy; the owner read {read_mib} of {RANGE_COUNT} MiB"


run_case(find_violation)
