"""Before its first sync, a restored device shows a deleted file's note on a later file at that path.

Promise: an annotation never lands on an unrelated file (docs/promises.md#a1).
Cause: only the lost state recorded the deletion, so the later file passed for a save.
--control saves the file instead, which must keep the note.
Found by: the simulator.
"""

import os
import time

from core_support import create_volume
from household import wait_until
from operator_support import IS_CONTROL, Household, run_case

FILE_PATH = "/Devices/laptop/files/scan.pdf"


def find_violation():
    with Household() as household:
        laptop = household.add_device("laptop")
        create_volume(laptop, household.root / "files", ["scan.pdf", "other.txt"])
        laptop.edit_entry(FILE_PATH, set={"note": "paid"})
        laptop.rescan_volumes()
        laptop.back_up_state(household.root / "backup")
        disk_path = household.root / "files/scan.pdf"
        if not IS_CONTROL:
            disk_path.unlink()
        laptop.rescan_volumes()
        laptop.stop_process()
        later_path = household.root / "later"
        later_path.write_text("another document")
        os.utime(later_path, (time.time() + 3600,) * 2)
        later_path.rename(disk_path)
        laptop.restore_state(household.root / "backup")
        laptop.start_process()
        laptop.wait_until_ready()
        laptop.rescan_volumes()
        expected_note = "paid" if IS_CONTROL else None
        if not wait_until(lambda: laptop.find_entry(FILE_PATH) and laptop.get_note(FILE_PATH) == expected_note, 30):
            return f"the later file has the note {laptop.get_note(FILE_PATH)!r}"
        laptop.rescan_volumes()
        if laptop.call_api("GET", "missing")["total_count"] != (0 if IS_CONTROL else 1):
            return f"missing lists {laptop.call_api('GET', 'missing')}"


run_case(find_violation)
