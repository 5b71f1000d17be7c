"""A device that salvages its log accepts edits and converges within 60 s.

One bit flips in an unsynced batch that 100,000 edits of one file follow. Cause: Salvager.writeProvenance adds one
`salvaged:` property per edit to that file, and RecordCatalog.findProperty searches an entry's properties linearly,
so the apply thread does quadratic work. --control spreads the edits over 10,000 files.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: an edit on the ready laptop got no response within

import time

from core_support import IS_CONTROL, create_volume, flip_bit, stop_process
from household import run_case, start_household, wait_for_convergence, wait_until

MARKER = "damaged-note-marker"
TIMEOUT_S = 60


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        file_ids = list(create_volume(nas, root / "files", [f"{index}.txt" for index in range(10_000)]).values())
        wait_for_convergence(nas, laptop)
        stop_process(nas)
        laptop.edit_entry("/Devices/nas/files/0.txt", set={"note": MARKER})
        for _ in range(10):
            laptop.call_api(
                "POST",
                "edits",
                {
                    "edits": [
                        {"id": file_ids[index if IS_CONTROL else 0], "set": {"rating": index % 5}}
                        for index in range(10_000)
                    ]
                },
            )
        stop_process(laptop)
        table_path = next(
            table for table in (laptop.home / "store").glob("*.sst") if MARKER.encode() in table.read_bytes()
        )
        flip_bit(table_path, table_path.read_bytes().index(MARKER.encode()))
        nas.start_process()
        laptop.start_process()
        start = time.monotonic()
        assert wait_until(lambda: laptop.call_api("GET", "status")["state"] == "ready"), (
            "the laptop did not recover within 60 s"
        )
        time.sleep(1)
        try:
            laptop.call_api("POST", "edits", {"edits": [{"id": file_ids[1], "add_tags": ["new"]}]}, timeout_s=TIMEOUT_S)
        except TimeoutError:
            return f"an edit on the ready laptop got no response within {TIMEOUT_S} s"
        edit_s = time.monotonic() - start
        if not wait_until(lambda: nas.call_api("GET", "stat", id=file_ids[1])["tags"], TIMEOUT_S):
            return (
                f"an edit was acknowledged {edit_s:.0f} s after the "
                f"start, and did not reach the nas within {TIMEOUT_S} s"
            )


run_case(find_violation)
