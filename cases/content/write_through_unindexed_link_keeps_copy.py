"""A write through a hard link that is in no volume ends a copy at the next `whereis` or full scan.

Linux notifies a write only to the directory of the name that was used. See journal/copy-evidence.md.
--control writes through the name in the volume.
Found by: the developer of the fixes for copies, by reading the code.
"""

import shutil

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_until


def find_violation(*command: str) -> str | None:
    with start_household("nas") as (root, nas):
        write_file(root / "disk/photos/beach.raw", 5000, mtime=1_000_000)
        shutil.copytree(root / "disk/photos", root / "disk/backup")
        backup, link = root / "disk/backup/beach.raw", root / "link"
        link.hardlink_to(backup)
        nas.add_volume(root / "disk")
        require(wait_until(lambda: nas.call_api("GET", "duplicates")["groups"]), "the files were not compared")
        write_file(backup if IS_CONTROL else link, 5000, mtime=1_000_000)
        nas.run_cli(*command)
        if not wait_until(lambda: not nas.call_api("GET", "duplicates")["groups"], 3):
            return f"the rewritten backup is still a confirmed copy after {command}"
    return None


run_case(
    lambda: find_violation("whereis", "--verify", "/Devices/nas/disk/photos/beach.raw")
    or find_violation("whereis", "/Devices/nas/disk/photos/beach.raw")
    or find_violation("volume", "rescan")
)
