"""`put` copies files "with mtimes" (uploads.md).

Trigger: a time before 1970 that is not a whole second, such as that of a scanned photo whose date a program has set.
The stored file is dated 1 January 1970, without a warning. The control's time is a whole second of the same day.

Cause (inferred): PathDirectoryHandle.setModifiedTime passes the time to the JDK, which gives the kernel a negative
number of nanoseconds, and uses 0 when that is refused.
"""

import os

from household import run_case, start_household
from scale_support import IS_CONTROL

MODIFIED_MILLIS = -100_000_000_000 + (0 if IS_CONTROL else 500)
EXPECTED_SECOND = "1966-10-31T14:13:20"


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        source = root / "scan.jpg"
        source.write_text("1966")
        os.utime(source, ns=(0, MODIFIED_MILLIS * 1_000_000))
        (root / "vault").mkdir()
        nas.run_cli("volume", "add", root / "vault", "--name", "vault", "--managed")
        nas.run_cli("put", source, "/Devices/nas/vault")
        listed = nas.stat_path("/Devices/nas/vault/scan.jpg")["modified"]
        if listed.startswith(EXPECTED_SECOND):
            return None
        return f"the stored file is dated {listed}; expected {EXPECTED_SECOND}"


run_case(find_violation)
