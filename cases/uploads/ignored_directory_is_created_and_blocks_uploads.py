"""A directory that the volume ignores is created anyway, and all uploads to the volume then wait for 50 s.

Promise (docs/uploads.md#refusals, UPL5): a path that the volume ignores gets 400 `invalid_path`, and nothing is
written to it.

Trigger: the managed volume's .hometreeignore has a line for directories, such as `build/`, and a client sends MKCOL for
that name, as rclone does before it copies into it. `put` of an empty directory of that name does the same. `--control`
writes the line as `build`.

Cause (inferred): EntryEditor.createDirectory asks VolumeScanner.isIgnored, which tests the path as a file. Recorder
then waits for a record that never appears, while it holds the volume's lock. COPY checks only its top entry.
"""
# Expected failure: expected 400 for MKCOL, no directory and a prompt upload

import time
from concurrent.futures import ThreadPoolExecutor

from network_support import IS_CONTROL, run_case
from uploads_support import describe_response, send_webdav, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    (root / ".hometreeignore").write_text("build\n" if IS_CONTROL else "build/\n")
    nas.rescan_volumes()
    with ThreadPoolExecutor(1) as executor:
        creation = executor.submit(send_webdav, nas, "MKCOL", "build")
        time.sleep(2)
        start_s = time.monotonic()
        upload_status, _ = send_webdav(nas, "PUT", "photo.jpg", b"a photo")
        duration_s = time.monotonic() - start_s
        status, body = creation.result()
    is_created = (root / "build").exists()
    if status != 400 or is_created or upload_status != 201 or duration_s > 20:
        return (
            f"expected 400 for MKCOL, no directory and a prompt upload; got {describe_response(status, body)}, "
            f"{'a' if is_created else 'no'} directory, and {upload_status} for the upload after {duration_s:.0f} s"
        )


run_case(find_violation)
