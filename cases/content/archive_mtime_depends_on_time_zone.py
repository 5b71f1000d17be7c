"""A file that is extracted from a ZIP download has the original's mtime, in any time zone.

Members had only the DOS time, which is the device's local time in steps of 2 s. --control uses a time before 1980,
which DOS cannot express.

Found by: the independent test of the clients.
"""

import io
import os
import struct
import zipfile

from client_support import IS_CONTROL
from household import run_case, start_household

MODIFICATION_TIME_S = 300_000_001 if IS_CONTROL else 1_560_000_001


def find_violation():
    with start_household("nas") as (root, nas):
        (root / "papers").mkdir()
        (root / "papers/a.txt").write_text("content")
        os.utime(root / "papers/a.txt", (MODIFICATION_TIME_S, MODIFICATION_TIME_S))
        nas.add_volume(root / "papers")
        _, body = nas.send_request("GET", "archive", path="/Devices/nas/papers")
        extra_fields = zipfile.ZipFile(io.BytesIO(body)).getinfo("a.txt").extra
        if struct.pack("<2sHBi", b"UT", 5, 1, MODIFICATION_TIME_S) not in extra_fields:
            return f"the extra fields {extra_fields!r} have no extended timestamp of {MODIFICATION_TIME_S}"


run_case(find_violation)
