"""`whereis` confirms no copy that its connected owner lacks.

The NAS is restored from a backup while the desktop is off, so its volume waits. Its copy of a file is then deleted.
`VerifiedFiles.hasChangedOnDisk` takes an absent path for an absent disk, and `CopyChecks.isRefuted` takes the resulting
`owner_unreachable` for a confirmation. `--control` rewrites the copy instead, and gets 409.
"""
import json

from core_support import IS_CONTROL, create_volume, list_entries
from household import run_case, start_household, wait_for_convergence, wait_until
from unscanned_support import restore_with_lost_edit


def find_violation():
    with start_household("nas", "laptop", "desktop", heap_size="256m") as (root, nas, laptop, desktop):
        create_volume(nas, root / "archive", ["thesis.txt", "unchanged.txt"])
        file_id = create_volume(laptop, root / "docs", ["thesis.txt"])["thesis.txt"]
        assert wait_until(lambda: list_entries(laptop, "search", rule="copies:2"), 120)
        wait_for_convergence(nas, laptop, desktop)
        restore_with_lost_edit(root, nas, laptop, desktop, "/Devices/nas/archive/unchanged.txt")

        copy = root / "archive" / "thesis.txt"
        if IS_CONTROL:
            copy.write_text("another text")
        else:
            copy.unlink()

        def confirms_copy():
            status, content = laptop.send_request("GET", "whereis", id=file_id)
            return status == 200 and json.loads(content)["device_count"] == 2

        # An owner that is slow to answer also leaves its copy listed, so one other response suffices.
        if not wait_until(lambda: not confirms_copy(), 10):
            return "with its owner connected, whereis confirms the deleted copy"


run_case(find_violation)
