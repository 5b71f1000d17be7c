"""Cursors take at most a tenth of the heap, and 2,500 folders do not end a 256 MB device.

Trigger: a desktop creates folders, and after each one a client reads the first page of their parent on the phone.
The control uses a page size of 10,000, so that no response has a cursor. Cause: a cursor retains its TreeState.
FolderTree.advance builds all nodes and maps again for each folder edit, but CursorStore.storeCursor charges a state
only for its live set, which is at most one bit per row.

Found by: the independent test of scale and limits, on bf24f69.
"""

# Expected failure: the phone exited with OutOfMemoryError at folder

from household import run_case, start_household, wait_for_convergence, wait_until
from scale_support import IS_CONTROL, count_heap_exhaustions, restart_device

FOLDER_COUNT = 2_500


def find_violation():
    with start_household("desktop", "phone") as (_, desktop, phone):
        restart_device(phone, "256m")
        wait_for_convergence(desktop, phone)
        for index in range(FOLDER_COUNT):
            desktop.call_api("PUT", "folders", {"rule": f"tag:album{index}"}, path=f"/Albums/Album {index}")
            try:
                phone.send_request("GET", "list", path="/Albums", limit=10_000 if IS_CONTROL else 200)
            except OSError:
                if not wait_until(lambda: count_heap_exhaustions(phone), 10):
                    raise
                return f"the phone exited with OutOfMemoryError at folder {index + 1}"
        return None


run_case(find_violation)
