"""On a mergerfs pool, a power loss deletes files that `put` has acknowledged.

Promise (docs/uploads.md, UPL1): an acknowledged file is on the host's disk and survives a power loss.

Trigger: the managed volume is on a mergerfs pool of two ext4 disks, and the power fails within the 5 s of ext4's commit
interval after an upload. `--control` kills the device without dropping unsynced writes.

Cause (confirmed): ChangeGroup syncs the file before the rename, and afterwards only the directories. mergerfs does not
implement fsyncdir, and the kernel then reports success, so the rename is not durable. The file returns to
.hometree/staging, where ManagedDirectory.deleteStaleFiles deletes it after the start. An fsync of the file after the
rename does make it durable there.
"""
# Expected failure: expected all 8 acknowledged files after the power loss

import json
import os
import signal
import subprocess

from household import wait_until
from network_support import IS_CONTROL, run_case, run_command, simulate_power_loss
from phone_support import write_files
from uploads_support import VOLUME, start_nas

ROUND_COUNT = 3


def mount_pool(mount_point, disks):
    branches = ":".join(str(disk.mount_point) for disk in disks)
    run_command("mount", "-t", "fuse.mergerfs", "-o", "category.create=mfs,minfreespace=1M", branches, mount_point)


def unmount_pool(mount_point):
    subprocess.run(["umount", "--lazy", mount_point], capture_output=True)


def find_violation(fixture):
    disks = [fixture.create_file_system(name) for name in ("first", "second")]
    pool = fixture.root / "pool"
    pool.mkdir()
    mount_pool(pool, disks)
    fixture.callback(unmount_pool, pool)
    nas, root = start_nas(fixture, pool)
    for round_number in range(ROUND_COUNT):
        source = fixture.root / f"photos{round_number}"
        write_files(source, {f"{index}.jpg": os.urandom(2 << 20) for index in range(8)})
        files = json.loads(nas.run_cli("put", "--json", source, VOLUME).stdout)["files"]
        nas.process.send_signal(signal.SIGSTOP)
        for disk in [] if IS_CONTROL else disks:
            disk.drop_unsynced_writes()
        nas.kill_process()
        unmount_pool(pool)
        if not IS_CONTROL:
            simulate_power_loss(disks)
        mount_pool(pool, disks)
        nas.start_process()
        nas.send_request("POST", "volumes/rescan")
        wait_until(lambda: not os.listdir(root / ".hometree/staging"), 10)
        disk_contents = {path.read_bytes() for path in root.rglob("*") if path.is_file()}
        lost_count = sum(path.read_bytes() not in disk_contents for path in source.iterdir())
        unreadable_count = sum(nas.send_request("GET", "content", path=file["path"])[0] != 200 for file in files)
        if lost_count or unreadable_count:
            return (
                f"expected all {len(files)} acknowledged files after the power loss; "
                f"{unreadable_count} cannot be read, and the bytes of {lost_count} are nowhere in the volume"
            )


run_case(find_violation)
