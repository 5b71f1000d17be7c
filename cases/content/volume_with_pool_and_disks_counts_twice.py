"""A file has one copy if one volume holds a mergerfs pool and its disks, also after a move between the disks.

Cause: only equal inode hashes joined the two entries, and the move outdated that of the pool's entry.
--control moves nothing.
Found by: the developer of the content fixes, by reading the code.
"""

import shutil

from client_support import require
from disk_support import IS_CONTROL, create_drive, enter_mount_namespace, run_case, start_household, write_file
from household import wait_until
from pool_support import mount_pool


def find_violation():
    with (
        start_household("nas") as (root, nas),
        create_drive(root / "srv/disk1") as source,
        create_drive(root / "srv/disk2") as target,
        mount_pool(root / "srv/pool", source, target),
    ):
        write_file((target if IS_CONTROL else source) / "film.mkv")
        nas.add_volume(root / "srv")
        nas.wait_for_comparison()
        if not IS_CONTROL:
            shutil.move(source / "film.mkv", target)
        expected_paths = ["/Devices/nas/srv/disk2/film.mkv", "/Devices/nas/srv/pool/film.mkv"]
        require(wait_until(lambda: nas.search_paths("ext:mkv show:copies") == expected_paths), "the move is not listed")
        require(wait_until(lambda: len(nas.search_paths("ext:mkv")) == 1), "the entries were not compared")
        if nas.call_api("GET", "duplicates")["groups"]:
            return f"the file exists once, and duplicates says: {' '.join(nas.run_cli('duplicates').stdout.split())}"


enter_mount_namespace()
run_case(find_violation)
