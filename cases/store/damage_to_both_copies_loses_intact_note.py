"""One batch is damaged in both copies of the store, and an intact, later note does not return.

Promise: a repair loses only the changes that are damaged.
Cause: the batch that recorded the note's file follows the damaged one in its stream, so it cannot be applied. The
scanner records the file again under a new ID, and the Salvager deferred the note until the old ID arrived from a peer.
--control damages only one copy.
Found by: the developer of the mirrored store, by reading the code.
"""

import os

from core_support import create_volume, flip_bit
from household import wait_until
from operator_support import IS_CONTROL, Household, run_case

LATER_PATH = "/Devices/laptop/files/later.txt"


def find_violation():
    with Household() as household:
        laptop = household.add_device("laptop")
        create_volume(laptop, household.root / "files", ["first.txt"])
        logs = [max((laptop.home / name).glob("*.log")) for name in ("store", "store-mirror")]
        offsets = [log.stat().st_size + 4000 for log in logs]
        laptop.edit_entry("/Devices/laptop/files/first.txt", set={"note": os.urandom(6000).hex()})
        (household.root / "files" / "later.txt").write_text("later")
        laptop.rescan_volumes()
        laptop.edit_entry(LATER_PATH, set={"note": "intact"})
        laptop.kill_process()
        for log, offset in zip(logs[:1] if IS_CONTROL else logs, offsets):
            flip_bit(log, offset)
        laptop.start_process()
        laptop.run_cli("sync", "accept-stale", check=not IS_CONTROL)
        laptop.wait_until_ready()
        laptop.rescan_volumes()
        laptop.stat_path(LATER_PATH)
        if not wait_until(lambda: laptop.get_note(LATER_PATH) == "intact", 10):
            return f"the intact note is {laptop.get_note(LATER_PATH)!r} after the repair"


run_case(find_violation)
