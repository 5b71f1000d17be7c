"""A restored device that syncs only through a drive refuses every listing, also after it has all changes again.

Promise: a restored device that lacks the start of a bundle "gets a complete one on the next trip", and "answers
`replica_behind` until then, a sync with a peer or `sync accept-stale`" (docs/bundles.md; BUN3, B2).
Trigger: the state directory of a device without a network is restored from a backup.
Cause (inferred from the code): the complete bundle ends the recovery, but only a ready peer sets
RollbackStatus.isKnown, and BundleImport poses as recovering. SessionGate.awaitCurrentTree then keeps refusing, and
WriterGate keeps every volume waiting, although `status` says "ready" with the other host's digest.
--control restarts the device without a restore.
"""

import time

from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import CarriedDrive, get_volume, write_files

ROUND_TRIP_COUNT = 3


def find_violation():
    with Household() as household:
        drive = CarriedDrive(household.root)
        home, cabin = household.add_devices("home", "cabin")
        for device in home, cabin:
            drive.add_to(device)
            wait_for_convergence(home, cabin)
        home.call_api("POST", "sync/pause")
        cabin.back_up_state(household.root / "backup")
        for index in range(2):
            drive.move_to(home)
            write_files(drive.path, f"photo-{index}.jpg")
            home.rescan_volumes()
            drive.move_to(cabin)
        drive.move_to(home)
        cabin.stop_process()
        if not IS_CONTROL:
            cabin.restore_state(household.root / "backup")
        cabin.start_process()
        for device in [cabin, home] * ROUND_TRIP_COUNT + [cabin]:
            drive.move_to(device)
            time.sleep(3)
        status, content = cabin.send_request("GET", "list", path="/Devices/travel")
        if status != 200 or b"photo-1.jpg" not in content:
            has_equal_digest = cabin.get_status()["tree_digest"] == home.get_status()["tree_digest"]
            return (
                f"after {ROUND_TRIP_COUNT} round trips (state {cabin.get_status()['state']}, equal digest:"
                f" {has_equal_digest}), expected a listing with photo-1.jpg, got {status} {content[:200]}"
            )
        write_files(drive.path, "after.jpg")
        if not wait_until(lambda: cabin.find_entry("/Devices/travel/after.jpg"), 30):
            return f"expected the cabin to scan the drive again, got the volume {get_volume(cabin, 'travel')}"


run_case(find_violation)
