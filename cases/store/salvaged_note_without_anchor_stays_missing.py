"""A file's first note and an earlier batch are damaged in both copies, and its intact, later note stays missing.

Promise: a repair loses only the changes that are damaged.
Cause: the later note went to a substitute without an anchor, which nothing connected with the file.
--control damages only one copy.
Found by: the review of the substitutes.
"""

import os

from core_support import create_volume, flip_bit
from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case

LATER_PATH = "/Devices/laptop/files/a/b/later.txt"


def find_violation():
    with Household() as household:
        laptop, nas = household.add_devices("laptop", "nas")
        create_volume(laptop, household.root / "files", ["first.txt"])
        logs = [max((laptop.home / name).glob("*.log")) for name in ("store", "store-mirror")]
        damaged_offsets = []

        def write_damaged_note(path):
            wait_for_convergence(laptop, nas)
            damaged_offsets.extend((log, log.stat().st_size + 4000) for log in (logs[:1] if IS_CONTROL else logs))
            laptop.edit_entry(path, set={"note": os.urandom(6000).hex()})

        write_damaged_note("/Devices/laptop/files/first.txt")
        (household.root / "files/a/b").mkdir(parents=True)
        (household.root / "files/a/b/later.txt").write_text("later")
        laptop.rescan_volumes()
        write_damaged_note(LATER_PATH)
        wait_for_convergence(laptop, nas)
        nas.stop_process()
        laptop.edit_entry(LATER_PATH, set={"note": "intact"})
        laptop.kill_process()
        for log, offset in damaged_offsets:
            flip_bit(log, offset)
        laptop.start_process()
        laptop.run_cli("sync", "accept-stale", check=not IS_CONTROL)
        laptop.wait_until_ready()
        laptop.rescan_volumes()
        if not wait_until(lambda: laptop.get_note(LATER_PATH) == "intact", 30):
            return f"the intact note is {laptop.get_note(LATER_PATH)!r} before the sync"
        nas.start_process()
        wait_for_convergence(laptop, nas)
        laptop.rescan_volumes()
        if not wait_until(lambda: nas.get_note(LATER_PATH) == "intact", 30):
            return f"the intact note is {str(nas.get_note(LATER_PATH))[:20]!r} after the sync"
        for route in ("missing", "conflicts"):
            if not wait_until(lambda: not nas.call_api("GET", route)["total_count"], 30):
                return f"{route} lists {str(nas.call_api('GET', route))[:300]}"


run_case(find_violation)
