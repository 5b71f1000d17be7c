"""A drive never carries changes between a cut-off device and a computer that joined meanwhile, in either direction.

Promise: "Groups that share only the drive reach the same tree", and each host "keeps its own bundle there"
(docs/bundles.md, BUN3). A bundle that is not encrypted for a new device is remedied by one that travels the other way.
Trigger: the cabin has no network and adds a file to the drive. At home, a new or reinstalled laptop adds the drive.
Cause (inferred from the code): the cabin's segment is not encrypted for the laptop, so WriterGate makes the volume
wait. VolumeScanner.probeVolume and flushBundle call updateBundle only after checkVolume has succeeded, and
PortableDrive.importBundles only for REPLICA_BEHIND. The laptop never writes its bundle, so the cabin never hears of it.
--control lets the laptop join before the cabin is cut off.
"""
# Expected failure: expected the files and tags (['first.txt', 'second.txt'], ['cabin', 'laptop']) on both

import time

from household import wait_for_convergence
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import CarriedDrive, get_volume, list_tree, write_files

ROUND_TRIP_COUNT = 4
TRAVEL = "/Devices/travel"


def find_violation():
    with Household() as household:
        drive = CarriedDrive(household.root)
        nas, cabin = household.add_devices("nas", "cabin")
        drive.add_to(cabin)
        wait_for_convergence(nas, cabin)
        if not IS_CONTROL:
            cabin.call_api("POST", "sync/pause")
        laptop = household.add_device("laptop", nas)
        wait_for_convergence(nas, laptop, *[cabin] * IS_CONTROL)
        cabin.call_api("POST", "sync/pause")
        write_files(drive.path, "second.txt")
        cabin.rescan_volumes()
        cabin.edit_entry(f"{TRAVEL}/first.txt", add_tags=["cabin"])
        cabin.rescan_volumes()
        laptop.edit_entry(f"{TRAVEL}/first.txt", add_tags=["laptop"])
        drive.add_to(laptop)
        for device in [cabin, laptop] * ROUND_TRIP_COUNT:
            time.sleep(2.5)
            drive.move_to(device)
        expected = ["first.txt", "second.txt"], ["cabin", "laptop"]
        states = {
            device.name: (list_tree(device, TRAVEL), sorted(device.stat_path(f"{TRAVEL}/first.txt")["tags"]))
            for device in (cabin, laptop)
        }
        if any(state != expected for state in states.values()):
            return (
                f"after {ROUND_TRIP_COUNT} round trips, expected the files and tags {expected} on both, got {states};"
                f" the laptop's volume is {get_volume(laptop, 'travel')['state']}"
            )


run_case(find_violation)
