"""`get` gives a copy the mtime of the original.

The first read of a moved file publishes a new revision, so the served revision is not the listed one.
--control omits the move.

Found by: the independent test of the mount.
"""

from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence

ORIGINAL_MTIME = 1_000_000_000
FILE_COUNT = 20


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        volume = root / "scans"
        (volume / "sorted").mkdir(parents=True)
        for index in range(FILE_COUNT):
            write_file(volume / ("sorted" if IS_CONTROL else "inbox") / f"{index}.pdf", 1000 + index, ORIGINAL_MTIME)
        nas.add_volume(volume)
        for path in list(volume.glob("inbox/*")):
            path.rename(volume / "sorted" / path.name)
        nas.wait_for_comparison()
        wait_for_convergence(nas, laptop)
        laptop.run_cli("get", "/Devices/nas/scans/sorted", root / "output")
        wrong_count = sum(int(path.stat().st_mtime) != ORIGINAL_MTIME for path in (root / "output").iterdir())
        if wrong_count:
            return f"get exited 0, and {wrong_count} of {FILE_COUNT} copies have the time of the download as mtime"


run_case(find_violation)
