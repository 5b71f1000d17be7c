"""BAK1 and CON1: a file with a current backup copy opens while its own disk is unavailable.

Trigger: a NAS backs up its photo disk to a managed volume on its second disk, and the photo disk fails or is unplugged.
The NAS itself reads the photos from the backup, and `whereis` on a laptop shows the backup as online, but the laptop's
`cat`, `get` and `pin` exit with 3.

Cause (confirmed by the control): SourceSearch.Requests.startAttempt sends the owner only the request for its disk, and
asks only other devices as holders, so a backup on the owner itself is never used for a peer.
--control puts the backup on a third device.
"""
# Expected failure: expected 5 files from the backup

import time

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case
from user_support import join_lines, require_condition, write_photos

SOURCE = "/Devices/nas/photos"


def find_violation(fixture):
    nas = fixture.start_device("nas")
    laptop = fixture.start_device("laptop", nas)
    host = fixture.start_device("desktop", nas) if IS_CONTROL else nas
    write_photos(fixture.root / "photos", 5)
    nas.add_volume(fixture.root / "photos")
    (fixture.root / "vault").mkdir()
    host.run_cli("volume", "add", fixture.root / "vault", "--name", "vault", "--managed")
    wait_for_convergence(nas, laptop, host)
    nas.run_cli("backup", "add", SOURCE, "--to", f"/Devices/{host.name}/vault")
    nas.run_cli("backup", "wait")
    wait_for_convergence(nas, laptop, host)
    disk = (fixture.root / "photos").rename(fixture.root / "unplugged")
    require_condition(
        wait_until(lambda: "unavailable" in nas.run_cli("volume", "list").stdout), "the volume is still available"
    )
    time.sleep(2)
    result = laptop.run_cli("get", SOURCE, fixture.root / "output", check=False)
    contents = [
        {path.name: path.read_bytes() for path in directory.glob("*.jpg")}
        for directory in (disk, fixture.root / "output")
    ]
    if result.returncode != 0 or contents[0] != contents[1]:
        return (
            f"get on the laptop: expected 5 files from the backup, got {len(contents[1])}, status {result.returncode}"
            f" and {join_lines(result.stderr).split(' | ')[0]!r}"
        )


run_case(find_violation)
