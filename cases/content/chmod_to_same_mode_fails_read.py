"""A rename, new link or chmod fails no read.

InodeWatches.correctChangeTime excuses a changed ctime only if it samples a different mode, owner or link count, and
the watch does not subscribe to IN_ATTRIB. `chmod -R a+r` on a file that is already readable changes the ctime and
nothing else, so it counts as a write: every read in progress fails, and the unchanged file gets a new content
version, which all pins fetch again. The file is watched and on a local file system.
--control runs a chmod that changes the mode.

Found by: the independent test of clients and connectors, on bf24f69.
"""

# Expected failure: after chmod -R a+r, cat exited

import os
import subprocess

from client_support import IS_CONTROL, start_cli
from household import run_case, start_household, wait_for_convergence

FILE_BYTES = 100_000_000


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        volume = root / "media"
        volume.mkdir()
        (volume / "film.bin").touch()
        os.truncate(volume / "film.bin", FILE_BYTES)
        (volume / "film.bin").chmod(0o600 if IS_CONTROL else 0o644)
        nas.add_volume(volume)
        wait_for_convergence(nas, laptop)
        process = start_cli(
            laptop, "cat", "/Devices/nas/media/film.bin", stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        byte_count = len(process.stdout.read(1_000_000))
        subprocess.run(["chmod", "-R", "a+r", volume], check=True)
        byte_count += len(process.stdout.read())
        if process.wait() != 0 or byte_count != FILE_BYTES:
            return (
                f"after chmod -R a+r, cat exited {process.returncode} at byte "
                f"{byte_count} of {FILE_BYTES}: {process.stderr.read().decode().strip()}"
            )


run_case(find_violation)
