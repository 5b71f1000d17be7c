"""What a host with root's ID and umask 077 writes to a portable drive stays accessible to the drive's owner.

Cause: the marker and the bundle had the writer's umask, and their directories belonged to the writer.
--control runs the host as the drive's owner.
Found by: the independent test of the operator's tools.
"""

import os
import subprocess

from client_support import require
from household import wait_until
from network_support import IS_CONTROL, run_case

OWNER_ID = 0 if IS_CONTROL else 12345


def find_violation(fixture):
    drive = fixture.root / "drive"
    drive.mkdir()
    (drive / "photo.raw").write_text("photo")
    os.chown(drive, OWNER_ID, OWNER_ID)
    os.umask(0o077)
    nas = fixture.start_device("nas")
    nas.call_api("POST", "volumes", {"path": str(drive), "name": "travel", "portable": True})
    nas.rescan_volumes()
    nas.edit_entry("/Devices/travel/photo.raw", set={"note": "annotated"})
    nas.rescan_volumes()
    (drive / "photo.raw").unlink()
    require(wait_until(lambda: nas.rescan_volumes() or (drive / ".hometree/deletions").exists()), "no deletion log")
    script = "cd -P .hometree && cat volume deletions bundles/*.bundle && touch probe bundles/probe"
    result = subprocess.run(
        ["sh", "-c", script], cwd=drive, user=OWNER_ID, group=OWNER_ID, extra_groups=[], capture_output=True
    )
    if result.returncode:
        return f"the drive's owner is refused: {result.stderr}"


run_case(find_violation)
