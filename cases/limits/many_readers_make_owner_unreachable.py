"""A connected owner's saturation slows a read and never fails it (CON3, P2).

Trigger: 400 reads of different files are in progress at once, which is within the reading device's limits, and their
owner is a small device with a heap of 256 MB. Some got 503 owner_unreachable, or ended short of their length. The
control's owner has a heap of 2 GB, and so accepts 1,024 streams instead of 128.

Cause: at its limit, the owner closed a stream that was between two requests, or the new one. The reader reconnected at
once, which closed another, and took three closed streams for an unreachable owner.
"""

# Needs idle cores: hundreds of reads must end within 120 s.

import collections
import http.client
import json
from concurrent.futures import ThreadPoolExecutor

from household import run_case, start_household, wait_for_convergence
from scale_support import IS_CONTROL, create_sparse_file, restart_device

READER_COUNT = 400
FILE_BYTES = 2_000_000


def find_violation():
    with start_household("small", "desktop", heap_size="2g") as (root, small, desktop):

        def read_file(index):
            try:
                status, content = desktop.send_request("GET", "content", path=f"/Devices/small/media/{index}.mp4")
            except (OSError, http.client.HTTPException) as error:
                return type(error).__name__
            if status != 200:
                return f"{status} {json.loads(content)['code']}"
            return "complete" if content == bytes(FILE_BYTES + index) else "wrong bytes"

        for index in range(READER_COUNT):
            create_sparse_file(root / f"media/{index}.mp4", FILE_BYTES + index)
        small.add_volume(root / "media")
        restart_device(small, "2g" if IS_CONTROL else "256m")
        small.rescan_volumes()
        wait_for_convergence(small, desktop)
        desktop.call_api("PUT", "cache", size=FILE_BYTES)
        read_file(0)
        with ThreadPoolExecutor(READER_COUNT) as executor:
            results = collections.Counter(executor.map(read_file, range(READER_COUNT)))
        if results["complete"] == READER_COUNT:
            return None
        return f"expected {READER_COUNT} complete reads from a connected owner, got {dict(results)}"


run_case(find_violation)
