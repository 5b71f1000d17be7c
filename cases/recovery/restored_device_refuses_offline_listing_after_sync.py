"""A device that was restored and has synced since refuses every listing at each offline start, while a member is away.

Promise: "Any device can list and inspect the full tree while cut off" (B2). A restored device is "restricted until it
has synced with a peer" (docs/operations.md, REP5), and this one has. Only its volume may wait for every member (VOL5).
Trigger: a restore loses the scan of one new file. The laptop syncs with the NAS and lists the tree. A third member is
away. The laptop then restarts without a network.
Cause (inferred from the code): the volume waits for the absent member, so its marker keeps naming the lost change.
WriterGate.requireCurrentReplica calls markBehindMarker at each start, RollbackStatus.isKnown lasts only for one
process, and SessionGate.awaitCurrentTree then refuses the whole tree.
--control keeps the third member connected during the restore.
"""
# Expected failure: expected an offline listing from the laptop, which had synced

import time

from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import write_files

PHOTOS = "/Devices/nas/photos"


def find_violation():
    with Household() as household:
        documents = household.create_files("documents", 1)
        nas, laptop, desktop = household.add_devices("nas", "laptop", "desktop")
        nas.add_volume(household.create_files("photos", 1))
        laptop.add_volume(documents)
        wait_for_convergence(nas, laptop, desktop)
        laptop.back_up_state(household.root / "backup")
        nas.stop_process()
        desktop.stop_process()
        write_files(documents, "unsynced.txt")
        laptop.rescan_volumes()
        laptop.stop_process()
        laptop.restore_state(household.root / "backup")
        peers = [nas, desktop] if IS_CONTROL else [nas]
        for device in *peers, laptop:
            device.start_process()
        # The laptop cannot know that the absent desktop lacks the lost scan, so it may refuse until a person accepts
        # the loss (outdated_peer_makes_restored_device_go_back.py). Once it has listed, a restart must not undo that.
        is_listing = wait_until(lambda: laptop.send_request("GET", "list", path=PHOTOS)[0] == 200, 30)
        if not is_listing and not IS_CONTROL:
            laptop.run_cli("sync", "accept-stale")
        wait_for_convergence(laptop, *peers)
        laptop.run_cli("sync", "wait")
        laptop.list_names(PHOTOS)
        time.sleep(5)
        for device in laptop, *peers:
            device.stop_process()
        laptop.start_process()
        time.sleep(3)
        if not wait_until(lambda: laptop.send_request("GET", "list", path=PHOTOS)[0] == 200, 20):
            status, content = laptop.send_request("GET", "list", path=PHOTOS)
            return f"expected an offline listing from the laptop, which had synced, got {status} {content[70:230]}"


run_case(find_violation)
