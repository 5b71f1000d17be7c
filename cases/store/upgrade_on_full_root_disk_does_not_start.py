"""The first start after an upgrade from 0.2.0 exits if neither the cache nor the temporary directory has space.

Promise: on a full disk "listing works, also after a restart" (docs/operations.md).
Cause: version 0.2.0 cached only the native library of RocksDB, so that of zstd must still be unpacked.
--control keeps the cached library.
Found by: the independent test of the operator's tools.
"""
import shutil
from pathlib import Path

from core_support import create_volume, fill_disk, stop_process
from disk_support import enter_mount_namespace, mount_file_system
from operator_support import IS_CONTROL, Household, run_case


def find_violation():
    with Household() as household:
        disk = household.enter_context(
            mount_file_system(household.root / "disk", "-t", "tmpfs", "-o", "size=64m", "tmpfs")
        )
        # A container may have mounted it with noexec.
        household.enter_context(mount_file_system(Path("/dev/shm"), "-t", "tmpfs", "tmpfs"))
        nas = household.add_device("nas")
        create_volume(nas, household.root / "files", [f"file-{index}.txt" for index in range(500)])
        stop_process(nas)
        nas.environment["XDG_CACHE_HOME"] = str(disk)
        nas.environment["HOMETREE_JAVA_OPTS"] += f" -Djava.io.tmpdir={disk}"
        # As after an upgrade, each start rebuilds the index, and so decompresses the store.
        shutil.rmtree(nas.home / "index")
        nas.start_process()
        stop_process(nas)
        shutil.rmtree(nas.home / "index")
        if not IS_CONTROL:
            shutil.rmtree(next(disk.glob("hometree/zstd-*")))
        fill_disk(disk)
        try:
            nas.start_process()
        except RuntimeError:
            if "Cannot unpack libzstd" not in nas.log_path.read_text():
                raise
            return "serve cannot unpack the library of zstd, and exits"


enter_mount_namespace()
run_case(find_violation)
