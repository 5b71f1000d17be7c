"""A directory of a mergerfs pool keeps its ID when it is moved to another parent, also if it holds no file.

Cause: mergerfs derives a directory's inode from its path, and PoolDirectoryMoves searched only its siblings.
--control puts a file into the directory.
Found by: the developer of the volume guard, by reading the code.
"""

from disk_support import IS_CONTROL, create_drive, enter_mount_namespace, run_case, start_household, write_file
from pool_support import mount_pool


def find_violation():
    with start_household("nas") as (root, nas), create_drive(root / "disk") as disk, mount_pool(root / "pool", disk):
        (root / "pool/Import").mkdir()
        (root / "pool/Trips").mkdir()
        if IS_CONTROL:
            write_file(root / "pool/Import/photo.raw")
        nas.add_volume(root / "pool")
        expected_id = nas.get_id("/Devices/nas/pool/Import")
        nas.stop_process()
        (root / "pool/Import").rename(root / "pool/Trips/Italy")
        nas.start_process()
        nas.rescan_volumes()
        if nas.get_id("/Devices/nas/pool/Trips/Italy") != expected_id:
            return "the moved directory has a new ID"


enter_mount_namespace()
run_case(find_violation)
