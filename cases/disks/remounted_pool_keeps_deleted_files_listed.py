"""Each start compares everything, also on a pool that was mounted again (VOL2).

Trigger: a mergerfs pool without `use_ino` is unmounted while the device is stopped, and a file is deleted from its
disk. --control mounts the pool with `use_ino`.
Cause: the new inode number of `.hometree` was taken for proof of a copy, which deletes nothing.
"""

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file

OPTIONS = "minfreespace=1M" + (",use_ino" if IS_CONTROL else "")


def find_violation():
    with start_household("nas") as (root, nas):
        (root / "disk").mkdir()

        def mount_pool():
            return mount_file_system(root / "pool", "-t", "fuse.mergerfs", "-o", OPTIONS, root / "disk")

        with mount_pool() as pool:
            for name in "deleted.jpg", "kept.jpg":
                write_file(pool / name)
            nas.add_volume(pool)
            nas.stop_process()
        (root / "disk/deleted.jpg").unlink()
        with mount_pool():
            nas.start_process()
            nas.rescan_volumes()
            names = nas.list_names("/Devices/nas/pool")
            nas.stop_process()
        return None if names == ["kept.jpg"] else f"the pool lists {names}; expected only kept.jpg"


enter_mount_namespace()
run_case(find_violation)
