"""On a full disk, `versions list` and `versions delete` often fail and say that the drive is detached.

Promise (docs/uploads.md#versions, UPL4, UPL5, STO3): on a full disk listing works, and the host can delete a version.
503 `owner_unreachable` means that the host is unreachable or its drive is detached.

Trigger: the state directory and the managed volume are on one disk, another program fills it, and a file of the
volume is renamed on the disk, so that the scanner has something to record. A refused `versions delete` may have deleted
the version. `--control` leaves the disk with space.

Cause (inferred): each failed commit makes the volume `failed` until the scanner's next attempt. Meanwhile
VolumeScanner.isWritable is false, and ManagedDirectory.openRoot refuses every step as if the drive were detached, also
those that only read or delete.
"""
# Expected failure: expected 40 listings and one deletion of versions to succeed
# Attempts: 8

import contextlib
import os
import time

from client_support import fill_disk
from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, describe_response, list_versions, require_webdav, start_nas_on_one_disk

REQUEST_COUNT = 40


def find_violation(fixture):
    nas, root, mount_point = start_nas_on_one_disk(fixture)
    for _ in range(10):
        require_webdav(nas, "PUT", "video.mov", os.urandom(1 << 20))
    require_webdav(nas, "PUT", "note.txt", b"a note")
    version = list_versions(nas)[0]["version"]
    if not IS_CONTROL:
        fill_disk(mount_point / "filler")
        with contextlib.suppress(OSError):
            for index in range(10_000):
                (mount_point / f"filler{index}").write_bytes(b"x" * 4096)
    path = root / "note.txt"
    for index in range(40):
        path = path.rename(root / f"note{index}.txt")
        time.sleep(0.1)
    responses = []
    for _ in range(REQUEST_COUNT):
        responses.append(nas.send_request("GET", "versions", path=VOLUME))
        time.sleep(0.1)
    responses.append(nas.send_request("DELETE", "versions", path=f"{VOLUME}/video.mov", version=version))
    if failures := [response for response in responses if response[0] != 200]:
        return (
            f"expected {REQUEST_COUNT} listings and one deletion of versions to succeed; "
            f"{len(failures)} failed, the last with {describe_response(*failures[-1])}"
        )


run_case(find_violation)
