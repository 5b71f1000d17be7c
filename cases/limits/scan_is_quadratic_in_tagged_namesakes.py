"""5,000 files that move to another volume are listed within 60 s.

Trigger: the files are tagged and all have one name (cover.jpg). The control gives each its own name. Cause: for
each new file, IdentityMatcher.findReturnedEntry calls createContext and Source.findSource for every deleted
annotated entry with that name, on the scanner's thread. SourceIndex has no key for the path, so the work is
quadratic.

Found by: the independent test of scale and limits, on bf24f69.
"""

import shutil
import time

from household import run_case, start_household, wait_until
from scale_support import IS_CONTROL, add_tags, create_sparse_file, list_entries

FILE_COUNT = 5_000
TIMEOUT_S = 60


def find_violation():
    with start_household("nas", heap_size="1g") as (root, nas):

        def get_file_count():
            return nas.call_api("GET", "status")["file_count"]

        for index in range(FILE_COUNT):
            create_sparse_file(root / f"old/library/album{index}/cover{index if IS_CONTROL else ''}.jpg", index + 1)
        nas.add_volume(root / "old")
        nas.add_volume(root / "new")
        add_tags(nas, [entry["id"] for entry in list_entries(nas, "search", rule="ext:jpg")], ["artwork"])
        shutil.move(root / "old/library", root / "library")
        nas.rescan_volumes()
        shutil.move(root / "library", root / "new/library")
        start_s = time.monotonic()
        if wait_until(lambda: get_file_count() == FILE_COUNT, TIMEOUT_S):
            print(f"all files were listed after {time.monotonic() - start_s:.1f} s")
            return None
        return f"{get_file_count()} of {FILE_COUNT} files are listed {TIMEOUT_S} s after the move"


run_case(find_violation)
