"""DELETE of a directory takes the mount point of an absent disk with it, although DELETE of that is refused.

Promise (docs/uploads.md#refusals, UPL5): 503 `owner_unreachable` if a disk inside the volume is detached, and a refusal
changes nothing.

Trigger: the parent of the empty mount point is deleted. `--control` deletes the mount point itself.

Cause (read in the code): UploadGuard.requireMounted examines the ancestors of a path, and not its descendants.
"""
# Expected failure: expected 503 and a mount point that is still there

import subprocess

from household import wait_until
from network_support import IS_CONTROL, run_case, run_command
from uploads_support import describe_response, send_webdav, start_nas


def unmount_disk(mount_point):
    return subprocess.run(["umount", mount_point], capture_output=True).returncode == 0


def find_violation(fixture):
    disk = fixture.create_file_system("disk")
    nas, root = start_nas(fixture)
    mount_point = root / "Photos/Disk"
    mount_point.mkdir(parents=True)
    run_command("mount", "--bind", disk.mount_point, mount_point)
    fixture.callback(unmount_disk, mount_point)
    (mount_point / "first.jpg").write_text("a photo")
    nas.rescan_volumes()
    if not wait_until(lambda: unmount_disk(mount_point)):
        raise RuntimeError(f"cannot unmount {mount_point}")
    status, body = send_webdav(nas, "DELETE", "Photos/Disk" if IS_CONTROL else "Photos")
    if status != 503 or not mount_point.exists():
        return (
            "expected 503 and a mount point that is still there; "
            f"got {describe_response(status, body)}, and its existence is {mount_point.exists()}"
        )


run_case(find_violation)
