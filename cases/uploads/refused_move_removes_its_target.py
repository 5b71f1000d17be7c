"""A MOVE that is refused has nevertheless removed the file or directory at its destination.

Promise (docs/uploads.md#refusals, UPL4, UPL5): a refused request changes nothing, and only what WebDAV replaces or
deletes becomes a version.

Trigger: a directory is moved onto an existing one and the rename fails, here because the source is on a disk that is
mounted inside the volume; or a file is moved onto "api.json" and its content makes that name ignored. `--control`
sends `Overwrite: F`.

Cause (confirmed): EntryEditor.makeRoom deletes the target before the rename is known to work, and the undo in
EntryEditor.moveEntry does not put the replaced file back.
"""
# Expected failure: expected each MOVE to replace its target or to leave it

import json
import subprocess
import time

from network_support import IS_CONTROL, run_case, run_command
from phone_support import write_files
from uploads_support import require_webdav, send_webdav, start_nas


def find_violation(fixture):
    disk = fixture.create_file_system("disk")
    nas, root = start_nas(fixture)
    (root / "archive").mkdir()
    run_command("mount", "--bind", disk.mount_point, root / "archive")
    fixture.callback(subprocess.run, ["umount", "--lazy", root / "archive"])
    fixture.callback(nas.kill_process)
    write_files(root, {"archive/trip/old.jpg": "old", "trip/new.jpg": "new", "api.json": "{}"})
    time.sleep(3)
    nas.rescan_volumes()
    require_webdav(nas, "PUT", "settings", json.dumps({"url": "http://example.test", "token": "text"}).encode())
    headers = {"Overwrite": "F" if IS_CONTROL else "T"}
    violations = []
    for source, target in (("archive/trip", "trip"), ("settings", "api.json")):
        status, _ = send_webdav(nas, "MOVE", source, headers=headers, destination=target)
        if not (root / target).exists():
            violations.append(f"{target} is gone after status {status}")
    if violations:
        return f"expected each MOVE to replace its target or to leave it; {' and '.join(violations)}"


run_case(find_violation)
