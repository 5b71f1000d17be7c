"""A missing disk deletes nothing, also in a pool that is not mergerfs. This one is a union of rclone.

Cause: such a pool does not name its disks, so VolumeMounts.findLostBranch has no branches to compare.
--control leaves the disk mounted.
Found by: the developer of the volume guard, by reading the code.
"""

import contextlib
import subprocess

from client_support import require
from disk_support import IS_CONTROL, create_drive, enter_mount_namespace, run_case, start_household, write_file
from household import wait_until


@contextlib.contextmanager
def mount_union(mount_point, *branches):
    mount_point.mkdir()
    upstreams = "--union-upstreams=" + " ".join(map(str, branches))
    options = ["--config=", "--dir-cache-time=0", "--attr-timeout=0", "--union-create-policy=ff", "--quiet"]
    with subprocess.Popen(["rclone", "mount", *options, upstreams, ":union:", mount_point]) as rclone:
        try:
            require(wait_until(mount_point.is_mount), f"rclone did not mount {mount_point}")
            yield mount_point
        finally:
            subprocess.run(["umount", "--lazy", mount_point])
            rclone.kill()


def find_violation():
    with start_household("nas") as (root, nas), contextlib.ExitStack() as stack:
        second_mount = stack.enter_context(contextlib.ExitStack())
        disks = stack.enter_context(create_drive(root / "1")), second_mount.enter_context(create_drive(root / "2"))
        for index in range(10):
            write_file(disks[index % 2] / f"photo-{index}.raw")
        nas.add_volume(stack.enter_context(mount_union(root / "pool", *disks)))
        require(len(nas.list_names("/Devices/nas/pool")) == 10, "the first scan did not list 10 files")
        if not IS_CONTROL:
            second_mount.close()
        nas.rescan_volumes()
        if (file_count := len(nas.list_names("/Devices/nas/pool"))) != 10:
            return f"{10 - file_count} of 10 files were deleted with their pool disk"


enter_mount_namespace()
run_case(find_violation)
