"""A file whose mtime is outside the range of ZIP's NTFS extra field does not fail the download of its folder.

The mtime is a count of milliseconds used as seconds. The volume is on tmpfs, because ext4 clamps such times.
`--control` uses the count of seconds.
"""

import io
import os
import sys
import tempfile
import zipfile
from pathlib import Path

from household import run_case, start_household

MODIFICATION_TIME_S = 1_560_000_000 * (1 if "--control" in sys.argv else 1000)


def find_violation():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, start_household("nas") as (_, nas):
        volume = Path(directory) / "photos"
        volume.mkdir()
        (volume / "a.txt").write_text("content")
        os.utime(volume / "a.txt", (MODIFICATION_TIME_S, MODIFICATION_TIME_S))
        nas.add_volume(volume)
        status, body = nas.send_request("GET", "archive", path="/Devices/nas/photos", skip_unavailable="true")
        if status != 200 or zipfile.ZipFile(io.BytesIO(body)).read("a.txt") != b"content":
            return f"GET /v1/archive returned {status} for a folder with a file of mtime {MODIFICATION_TIME_S}"


run_case(find_violation)
