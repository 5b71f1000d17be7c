"""`put` stores and acknowledges a file that never existed: the old beginning and the new end of an edited file.

Promise (docs/uploads.md#from-a-computer, UPL2): a file that changes while it is read is reported, and the exit status
is 1.

Trigger: a file of 32 MiB or more is edited in place during `put` by a program that keeps the size and restores the
mtime, as tag editors and encrypted containers do. `--control` lets the edit change the mtime.

Cause (confirmed): FileUpload.sendParts hashes the bytes as it sends them, and finishDigest compares only the size and
the mtime. The scanner's reads also compare the ctime.
"""
# Expected failure: expected exit status 1 or one version

import os
import signal
import subprocess

from client_support import start_cli
from household import wait_until
from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, start_nas

SIZE = 300 << 20
TAG_BYTES = 3


def read_tags(path):
    with open(path, "rb") as file:
        return os.pread(file.fileno(), TAG_BYTES, 0), os.pread(file.fileno(), TAG_BYTES, SIZE - 1000)


def write_tags(path, tag):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), tag, 0)
        os.pwrite(file.fileno(), tag, SIZE - 1000)


def find_violation(fixture):
    nas, root = start_nas(fixture)
    source = fixture.root / "video.mov"
    source.touch()
    os.truncate(source, SIZE)
    write_tags(source, b"old")
    status = source.stat()
    process = start_cli(nas, "put", source, VOLUME, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    fixture.callback(process.kill)
    if not wait_until(lambda: any(path.stat().st_size for path in root.glob(".hometree/staging/*"))):
        raise RuntimeError("the upload did not start")
    process.send_signal(signal.SIGSTOP)
    write_tags(source, b"new")
    if not IS_CONTROL:
        os.utime(source, ns=(status.st_atime_ns, status.st_mtime_ns))
    process.send_signal(signal.SIGCONT)
    exit_status = process.wait()
    stored = root / "video.mov"
    tags = read_tags(stored) if stored.exists() else None
    if (tags is None and exit_status != 1) or (tags is not None and tags[0] != tags[1]):
        return f"expected exit status 1 or one version; got status {exit_status}, and the stored file's tags are {tags}"
    if nas.run_cli("put", source, f"{VOLUME}/again", check=False).returncode:
        return "expected put of the unchanged file to succeed; it failed"


run_case(find_violation)
