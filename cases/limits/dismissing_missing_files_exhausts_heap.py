"""A request within the limits does not exhaust a 256 MB heap.

One request dismisses 10,000 missing files that have 80 tags each. Cause: ReplicaEditor.dismissMissing bounds the
IDs, but MissingWriter.dismissEntry writes one change per annotation, without the bound of
AttributeWriter.MAX_CHANGES, so the transaction holds 800,000 changes. --control dismisses 1,000 files per request.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: the device exited with status

import http.client

from core_support import IS_CONTROL, count_log_lines, create_volume
from household import run_case, start_household


def find_violation():
    with start_household("phone", heap_size="256m") as (root, phone):
        file_ids = list(create_volume(phone, root / "files", [f"{index}.txt" for index in range(10_000)]).values())
        for start in range(0, 80, 5):
            phone.call_api(
                "POST",
                "edits",
                {
                    "edits": [
                        {"id": file_id, "add_tags": [f"tag{start + index}" for index in range(5)]}
                        for file_id in file_ids
                    ]
                },
            )
        phone.run_cli("volume", "remove", "files")
        request_size = 1000 if IS_CONTROL else 10_000
        try:
            for start in range(0, len(file_ids), request_size):
                status, content = phone.send_request(
                    "POST", "missing/dismiss", {"ids": file_ids[start:start + request_size]}
                )
                assert status in (200, 413), f"missing/dismiss returned {status}: {content[:200]}"
        except (OSError, http.client.HTTPException):
            return (
                f"the device exited with status {phone.process.wait(30)}; its log has "
                f"{count_log_lines(phone, 'OutOfMemoryError')} OutOfMemoryError lines"
            )


run_case(find_violation)
