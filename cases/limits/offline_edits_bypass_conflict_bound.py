"""A device's losers of one record are bounded, and checkpoints keep the log bounded.

Each of 530 offline edits of one 16 KiB note comes from a new client queue and gets 200. Cause:
Transaction.selectParents skips MAX_OWN_LOSERS for offline edits. ChunkEncoder.addRecord never splits a record, so
once its losers exceed BlockFormat.MAX_COLUMN_BYTES (8 MiB), no device can write a checkpoint or trim its log.
--control sends all edits from one queue.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: losers; errors of the laptop

import os
import uuid

from core_support import IS_CONTROL, count_log_lines, create_volume
from household import run_case, start_household, wait_for_convergence, wait_until


def find_violation():
    with start_household("desktop", "laptop", heap_size="1g") as (root, desktop, laptop):
        file_ids = create_volume(desktop, root / "files", [f"{index}.txt" for index in range(1000)])
        queue_id = uuid.uuid4()
        for sequence in range(1, 531):
            desktop.send_request(
                "POST",
                "offline/edits",
                {
                    "delivery_id": f"{queue_id if IS_CONTROL else uuid.uuid4()}/{sequence}",
                    "action": "annotate",
                    "id": file_ids["0.txt"],
                    "set": {"note": os.urandom(8192).hex()},
                },
            )
        desktop.call_api(
            "POST",
            "edits",
            {
                "edits": [
                    {"id": file_id, "add_tags": [f"tag{index}" for index in range(95)]} for file_id in file_ids.values()
                ]
            },
        )
        wait_for_convergence(desktop, laptop)
        if not wait_until(lambda: count_log_lines(laptop, "wrote a checkpoint"), 40):
            return (
                f"the note has {len(laptop.call_api('GET', 'stat', id=file_ids['0.txt'])['conflicts'])} "
                f"losers; errors of the laptop: {laptop.call_api('GET', 'status')['errors']}"
            )


run_case(find_violation)
