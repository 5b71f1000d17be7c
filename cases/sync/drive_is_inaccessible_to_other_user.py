"""What a host with root's ID and umask 077 writes to a portable drive stays accessible to the drive's owner.

Cause: the marker and the bundle had the writer's umask, and their directories belonged to the writer.
--control runs the host as the drive's owner.
Found by: the independent test of the operator's tools.
"""

import os
import subprocess

from network_support import IS_CONTROL, run_case

OWNER_ID = 0 if IS_CONTROL else 12345


def find_violation(fixture):
    drive = fixture.root / "drive"
    drive.mkdir()
    os.chown(drive, OWNER_ID, OWNER_ID)
    os.umask(0o077)
    nas = fixture.start_device("nas")
    nas.call_api("POST", "volumes", {"path": str(drive), "name": "travel", "portable": True})
    nas.rescan_volumes()
    script = "cat .hometree/volume .hometree/bundles/*.bundle && touch .hometree/probe .hometree/bundles/probe"
    result = subprocess.run(
        ["sh", "-c", script], cwd=drive, user=OWNER_ID, group=OWNER_ID, extra_groups=[], capture_output=True
    )
    if result.returncode:
        return f"the drive's owner is refused: {result.stderr}"


run_case(find_violation)
