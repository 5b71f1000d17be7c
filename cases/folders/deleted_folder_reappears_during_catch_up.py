"""A client never sees a folder go back to an older state than one it already saw.

The laptop links a file into /Album and later unlinks it, between other edits. The desktop has seen both, and
deletes /Album. A phone that catches up at 8 Mbit/s shows the album, then its deletion, then the album again, and
finally the deletion. Cause: StoredFolders.computeSubtreeVector (through Links.streamRevisions) omits removed links,
and FolderWriter.deleteFolder adds no dependency on them. A replica that has the link but not yet its removal takes
the link for a concurrent edit. --control leaves out the unlink.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: successive listings of /Album on the phone returned

from core_support import (
    IS_CONTROL,
    create_volume,
    has_equal_digests,
    link_files,
    start_proxied_household,
    write_random_notes,
)
from household import run_case, wait_for_convergence, wait_until


def find_violation():
    with start_proxied_household("desktop", "laptop", "phone") as (root, desktop, laptop, phone):
        file_ids = list(create_volume(desktop, root / "files", [f"{index}.txt" for index in range(3000)]).values())
        desktop.call_api("PUT", "folders", {"rule": ""}, path="/Album")
        link_files(desktop, "/Album", file_ids[0])
        wait_for_convergence(desktop, laptop, phone)
        phone.call_api("POST", "sync/pause")
        write_random_notes(laptop, file_ids, 600)
        link_files(laptop, "/Album", file_ids[1])
        write_random_notes(laptop, file_ids * 2, 600)
        if not IS_CONTROL:
            laptop.call_api("POST", "folders/unlink", {"folder": "/Album", "ids": [file_ids[1]]})
        wait_for_convergence(desktop, laptop)
        desktop.call_api("DELETE", "folders", path="/Album")
        wait_for_convergence(desktop, laptop)
        for device in (desktop, laptop, phone):
            device.proxy.bytes_per_second = 1_000_000
        statuses = []

        def record_status():
            has_converged = has_equal_digests(desktop, phone)
            if [status := phone.send_request("GET", "list", path="/Album")[0]] != statuses[-1:]:
                statuses.append(status)
            return has_converged

        record_status()
        phone.call_api("POST", "sync/resume")
        assert wait_until(record_status), "the phone did not converge within 60 s"
        if statuses != [200, 404]:
            return f"successive listings of /Album on the phone returned {statuses}; expected [200, 404]"


run_case(find_violation)
