"""`get` of a directory stops at a file that is too large for the destination, and does not name it.

Promise (docs/cli.md#reading): in a directory, what the destination's file system refuses is reported, and the other
files are copied. An error names its cause and remedy.
Trigger: a write fails with EFBIG, as for a video of 4 GiB on a FAT32 stick. RLIMIT_FSIZE gives the same error here.
Cause: GetCommand.runDownload handles FileSystemException, but a failed write is a plain IOException, which ends all
downloads with the bare message "File too large".
--control sets no limit.
"""

import resource
import subprocess

from client_support import start_cli
from disk_support import IS_CONTROL, run_case, start_household, write_file

MAX_FILE_BYTES = 1_000_000
PHOTO_NAMES = {f"photo-{index}.jpg" for index in range(400)}


def limit_file_size():
    if not IS_CONTROL:
        resource.setrlimit(resource.RLIMIT_FSIZE, (MAX_FILE_BYTES, MAX_FILE_BYTES))


def find_violation():
    with start_household("nas") as (root, nas):
        write_file(root / "trip/film.mp4", size=MAX_FILE_BYTES + 1)
        for name in PHOTO_NAMES:
            write_file(root / "trip" / name)
        nas.add_volume(root / "trip")
        process = start_cli(
            nas,
            "get",
            "/Devices/nas/trip",
            root / "stick",
            preexec_fn=limit_file_size,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        message = process.communicate()[1].strip()
        omitted_names = PHOTO_NAMES - {path.name for path in (root / "stick").iterdir()}
        if not (root / "stick/film.mp4").exists() and "film.mp4" not in message:
            omitted_names.add("film.mp4")
        if omitted_names:
            return f"get omitted {len(omitted_names)} files without naming them, and said {message!r}"


run_case(find_violation)
