"""An upload is written into the empty mount point of a disk inside a managed volume.

Promise (docs/uploads.md#implementation, UPL5): nothing is written into an empty mount point, and a refusal comes with
the table's code.

Trigger: a second disk or dataset is mounted at a directory of the managed volume, and is absent during an upload. The
file is written to the outer disk, where the returning mount hides it, and all uploads wait for 50 s. While the disk is
mounted, every upload to it gets 507 with "Invalid cross-device link". `--control` mounts nothing there.

Cause (inferred): ManagedDirectory.openRoot checks only the marker of the root, and nothing consults the recorded mount
points. The scanner keeps the missing mount's entries, so Recorder waits for a record that never appears.
"""
# Expected failure: expected a refusal and an empty mount point

import subprocess
import time

from household import wait_until
from network_support import IS_CONTROL, run_case, run_command
from uploads_support import describe_response, send_webdav, start_nas


def unmount_disk(mount_point):
    return subprocess.run(["umount", mount_point], capture_output=True).returncode == 0


def find_violation(fixture):
    disk = fixture.create_file_system("disk")
    nas, root = start_nas(fixture)
    directory = root / "Ana"
    directory.mkdir()
    if not IS_CONTROL:
        run_command("mount", "--bind", disk.mount_point, directory)
        fixture.callback(unmount_disk, directory)
    (directory / "first.jpg").write_text("a photo")
    time.sleep(3)
    nas.rescan_volumes()
    if not IS_CONTROL and not wait_until(lambda: unmount_disk(directory), 20):
        raise RuntimeError(f"cannot unmount {directory}")
    time.sleep(3)
    status, body = send_webdav(nas, "PUT", "Ana/second.jpg", b"another photo")
    if (directory / "second.jpg").exists() != IS_CONTROL or (status == 201) != IS_CONTROL:
        names = sorted(path.name for path in directory.iterdir())
        return f"expected a refusal and an empty mount point; got {describe_response(status, body)} and {names}"
    if (status := send_webdav(nas, "PUT", "third.jpg", b"a third photo")[0]) != 201:
        return f"expected 201 for an upload beside the mount point; got {status}"


run_case(find_violation)
