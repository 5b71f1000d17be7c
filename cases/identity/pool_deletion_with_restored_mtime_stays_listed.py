"""A file that is deleted from a mergerfs pool leaves the tree, also if its directory's mtime is set back, as by rsync.

Without access to the branches, a damaged directory looks the same. So a deletion that was notified needs nothing more,
and one that happened while the device was stopped is a problem until `volume accept`.
--control leaves the new mtime.
Found by: the review of the fixes for copies.
"""

import os

from disk_support import IS_CONTROL, create_drive, enter_mount_namespace, run_case, start_household, write_file
from household import wait_until
from pool_support import mount_pool, start_in_container


def find_violation():
    with start_household("nas") as (root, nas), create_drive(root / "disks/1") as disk, mount_pool(root / "pool", disk):
        album = root / "pool/photos/album"
        for name in ("kept", "deleted", "notified"):
            write_file(album / name)
        os.utime(album, (1_000_000, 1_000_000))
        nas.add_volume(album.parent)
        nas.stop_process()
        (album / "deleted").unlink()
        if not IS_CONTROL:
            os.utime(album, (1_000_000, 1_000_000))
        start_in_container(nas, root, root / "disks")
        nas.rescan_volumes()
        (album / "notified").unlink()
        if not IS_CONTROL:
            os.utime(album, (1_000_000, 1_000_000))
        nas.rescan_volumes()
        if (names := nas.list_names("/Devices/nas/photos/album")) != ["deleted", "kept"]:
            return f"after a notified and an unnotified deletion, the directory lists {names}"
        if not wait_until(lambda: "album/deleted" in nas.run_cli("volume", "list").stdout):
            return "the unnotified deletion is not reported"
        nas.run_cli("volume", "accept", "photos")
        if nas.list_names("/Devices/nas/photos/album") != ["kept"]:
            return "the deleted file is still listed"


enter_mount_namespace()
run_case(find_violation)
