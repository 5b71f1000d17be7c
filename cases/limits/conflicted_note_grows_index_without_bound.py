"""Conflict histories do not grow without bound; a record keeps 32 revisions.

One note of 14 KB with one open conflict is saved 1,000 times, 14 MB in all. Cause: IndexWriter.applyChange appends
the whole history and all losers as a new row for every edit of a record with losers, and Compactor.tick compacts
only after 100,000 replaced rows, whatever their size (here about 42 GB). --control leaves out the conflict.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: after 30 idle seconds, the phone's index of one file takes

import os

from core_support import IS_CONTROL, create_volume, pause_sync, write_random_notes
from household import run_case, start_household, wait_for_convergence, wait_until

MAX_INDEX_BYTES = 100_000_000


def measure_index_bytes(device):
    return sum(path.stat().st_blocks * 512 for path in (device.home / "index").rglob("*"))


def find_violation():
    with start_household("desktop", "phone", heap_size="256m") as (root, desktop, phone):
        file_id = create_volume(desktop, root / "files", ["diary.txt"])["diary.txt"]
        wait_for_convergence(desktop, phone)
        with pause_sync(phone, desktop):
            for device in (desktop,) if IS_CONTROL else (desktop, phone):
                write_random_notes(device, [file_id], 10)
        note = os.urandom(7000).hex()
        for index in range(1000):
            desktop.call_api("POST", "edits", {"edits": [{"id": file_id, "set": {"note": f"{note} {index}"}}]})
        wait_for_convergence(desktop, phone)
        if not wait_until(lambda: measure_index_bytes(phone) < MAX_INDEX_BYTES, 30):
            return (
                f"after 30 idle seconds, the phone's index of one file takes "
                f"{measure_index_bytes(phone)} bytes; expected under {MAX_INDEX_BYTES}"
            )


run_case(find_violation)
