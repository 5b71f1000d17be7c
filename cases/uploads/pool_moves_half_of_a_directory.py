"""On a mergerfs pool with the default options, MOVE and DELETE of a directory take only the part on one disk.

Promise (docs/uploads.md#refusals): a refusal changes nothing.

Trigger: the directory is on two disks, since the pool has created it on the emptier one and an upload has gone to the
other. Its destination is on only one. `--control` mounts the pool with `category.create=mfs`.

Cause: a policy that preserves paths renames on each branch that has the destination's parent, and reports success if
one branch succeeds. LinuxDirectoryHandle.renameEntry created that parent only after a failure, and on one branch.
"""

import os
import subprocess

from network_support import IS_CONTROL, run_case, run_command
from phone_support import write_files
from uploads_support import describe_response, list_disk_files, list_versions, require_webdav, send_webdav, start_nas


def find_violation(fixture):
    disks = [fixture.create_file_system(name, size_bytes=512 << 20) for name in ("first", "second")]
    root = fixture.root / "store"
    root.mkdir()
    options = "minfreespace=1M" + (",category.create=mfs" if IS_CONTROL else "")
    run_command("mount", "-t", "fuse.mergerfs", "-o", options, ":".join(str(disk.mount_point) for disk in disks), root)
    fixture.callback(subprocess.run, ["umount", "--lazy", root])
    nas, _ = start_nas(fixture)
    require_webdav(nas, "PUT", "video.mov", os.urandom(20 << 20))
    for year in ("2019", "2020"):
        require_webdav(nas, "MKCOL", year)
        require_webdav(nas, "MKCOL", f"{year}/June")
        require_webdav(nas, "PUT", f"{year}/June/phone.jpg", b"a photo")
    write_files(root, {"2019/camera.jpg": b"another photo"})
    nas.rescan_volumes()
    require_webdav(nas, "MKCOL", "Archive")

    status, body = send_webdav(nas, "DELETE", "2020")
    if status != 204 or (root / "2020").exists() or len(list_versions(nas, "2020")) != 1:
        return f"expected DELETE to remove the directory; got {describe_response(status, body)} and {os.listdir(root)}"
    status, body = send_webdav(nas, "MOVE", "2019", destination="Archive/2019")
    paths = list_disk_files(root)
    if status != 201 or paths != ["Archive/2019/June/phone.jpg", "Archive/2019/camera.jpg", "video.mov"]:
        return f"expected MOVE to take both photos; got {describe_response(status, body)} and {paths}"


run_case(find_violation)
