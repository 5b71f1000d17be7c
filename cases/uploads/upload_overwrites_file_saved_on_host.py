"""An upload destroys a file that a program on the host saves under the same name at about the same time.

Promise (docs/uploads.md, UPL2, UPL4): `put` and the page never replace a file, and what WebDAV replaces first becomes a
version.

Trigger: a program on the host, such as Samba, creates or saves the file while an upload of that name is being
committed. Its content is then neither listed nor a version. For a replacement the interval includes the fsync of the
versions' directories, and on exFAT the copy of the whole old file. `--control` saves before each upload.

Cause (inferred): ChangeGroup.keepVersion examines or links the target, and changeName later calls a plain rename, which
replaces whatever has the name by then. It uses neither RENAME_NOREPLACE nor RENAME_EXCHANGE.
"""
# Expected failure: expected no saved file to be lost

import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, require_webdav, send_request, send_webdav, start_nas

ATTEMPT_COUNT = 250
HOST_CONTENT = b"saved on the host"


def save_file(temporary_path, path, delay_s, is_new):
    """Returns whether the content got the name `path`. A new file replaces nothing."""
    temporary_path.write_bytes(HOST_CONTENT)
    time.sleep(delay_s)
    try:
        (os.link if is_new else os.rename)(temporary_path, path)
    except FileExistsError:
        return False
    finally:
        with contextlib.suppress(FileNotFoundError):
            temporary_path.unlink()
    return True


def count_lost_files(fixture, nas, root, is_new):
    lost_count, duration_s = 0, 0.02
    with ThreadPoolExecutor(1) as executor:
        for attempt in range(ATTEMPT_COUNT):
            name = f"{'new' if is_new else 'replaced'}{attempt}"
            if not is_new:
                require_webdav(nas, "PUT", name, b"first")
            save = executor.submit(save_file, fixture.root / "save", root / name, random.uniform(0, duration_s), is_new)
            if IS_CONTROL:
                save.result()
            start_s = time.monotonic()
            if is_new:
                status = send_request(nas, "PUT", f"/v1/uploads?directory={VOLUME}&name={name}", b"uploaded")[0]
            else:
                status = send_webdav(nas, "PUT", name, b"uploaded")[0]
            if status >= 300 and (status != 409 or IS_CONTROL):
                raise RuntimeError(f"the upload of {name} returned {status}")
            duration_s = min(0.05, time.monotonic() - start_s) * 0.6
            if save.result():
                paths = [root / name, *root.glob(f".hometree/versions/*/{name}")]
                lost_count += all(path.read_bytes() != HOST_CONTENT for path in paths)
    return lost_count


def find_violation(fixture):
    nas, root = start_nas(fixture)
    added_count, replaced_count = (count_lost_files(fixture, nas, root, is_new) for is_new in (True, False))
    if added_count or replaced_count:
        return (
            f"expected no saved file to be lost; of {ATTEMPT_COUNT} each, uploads that never replace destroyed "
            f"{added_count}, and WebDAV PUT destroyed {replaced_count} without a version"
        )


run_case(find_violation)
