"""The process exits if its index is damaged and the store cannot supply another.

Promise: a damaged store is rebuilt, and index damage is repaired while running (docs/operations.md).
Cause: a store is salvaged only while it is opened, and `serve` opened it once.
--control damages only the index.
Found by: the audit of the limits that the manual admits.
"""

import contextlib
import http.client
import json
import os

from core_support import create_volume, flip_bit, write_until_log_is_trimmed
from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case

FILE_PATH = "/Devices/nas/files/1000.txt"
REPAIR_MESSAGE = "has been rebuilt from the store" if IS_CONTROL else "the store was rebuilt"


def find_violation():
    with Household() as household:
        nas, laptop = household.add_devices("nas", "laptop")
        file_ids = create_volume(nas, household.root / "files", [f"{index}.txt" for index in range(9000)])
        wait_for_convergence(nas, laptop)
        write_until_log_is_trimmed(laptop, list(file_ids.values()))
        wait_for_convergence(nas, laptop)
        expected_note = laptop.get_note(FILE_PATH)
        # A start maps the full pages of the index from their files.
        laptop.stop_process()
        laptop.start_process()
        laptop.wait_until_ready()
        for name in () if IS_CONTROL else ("store", "store-mirror"):
            for table_path in (laptop.home / name).glob("*.sst"):
                for offset in range(50_000, table_path.stat().st_size - 50_000, 200_000):
                    flip_bit(table_path, offset)
        for page_path in (laptop.home / "index").glob("*.page"):
            with open(page_path, "r+b") as page:
                page.write(os.urandom(min(8, page_path.stat().st_size)))

        def is_repaired():
            was_rebuilt = REPAIR_MESSAGE in laptop.log_path.read_text()
            with contextlib.suppress(OSError, RuntimeError, http.client.HTTPException):
                laptop.api = json.loads((laptop.home / "api.json").read_text())
                return laptop.get_note(FILE_PATH) == expected_note and was_rebuilt

        wait_until(lambda: is_repaired() or laptop.process.poll() is not None, 120)
        if laptop.process.poll() is not None:
            return f"serve exited with {laptop.process.returncode}"
        if not is_repaired():
            return f"the note has not returned: {laptop.log_path.read_text()[-1000:]}"
        laptop.edit_entry(FILE_PATH, set={"note": "after the repair"})
        wait_for_convergence(nas, laptop)
        laptop.run_cli("verify")


run_case(find_violation)
