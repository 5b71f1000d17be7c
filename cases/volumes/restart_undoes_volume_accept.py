"""A restart undoes `volume accept` on a restored device: it refuses every listing and stops scanning again.

Promise: after a restore, clients get `replica_behind` "unless the household has no other member or you run `volume
accept`" (docs/operations.md), and "`volume accept` ends the wait" (docs/scanning.md; VOL5, B2).
Trigger: the state directory is restored without a peer. The operator runs the command that `status` names, and the
device lists and scans. It restarts before it meets a peer.
Cause (inferred from the code): WriterGate.isAccepted and RollbackStatus.isScanAccepted are only in memory, and
RestoreDetector.renewFile leaves the evidence of the restore in place while a rollback is suspected.
--control leaves out the last restart.
"""
# Expected failure: expected 200 for new.txt within 20 s

import time

from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import get_volume, write_files

DOCUMENTS = "/Devices/laptop/documents"


def find_violation():
    with Household() as household:
        documents = household.create_files("documents", 1)
        nas, laptop = household.add_devices("nas", "laptop")
        laptop.add_volume(documents)
        wait_for_convergence(nas, laptop)
        nas.stop_process()
        laptop.back_up_state(household.root / "backup")
        write_files(documents, "unsynced.txt")
        laptop.rescan_volumes()
        laptop.stop_process()
        laptop.restore_state(household.root / "backup")
        laptop.start_process()
        laptop.wait_until_ready()
        laptop.run_cli("volume", "accept", "documents")
        laptop.stat_path(f"{DOCUMENTS}/unsynced.txt")
        if not IS_CONTROL:
            laptop.stop_process()
            laptop.start_process()
        time.sleep(2)
        write_files(documents, "new.txt")
        if not wait_until(lambda: laptop.send_request("GET", "stat", path=f"{DOCUMENTS}/new.txt")[0] == 200, 20):
            status, content = laptop.send_request("GET", "stat", path=f"{DOCUMENTS}/new.txt")
            state = get_volume(laptop, "documents")["state"]
            return f"expected 200 for new.txt within 20 s, got {status} {content[70:190]}; the volume is {state}"


run_case(find_violation)
