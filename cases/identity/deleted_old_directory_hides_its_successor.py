"""Annotations that were written on Work.old, beside a new and unrelated Work, are missing once Work.old is deleted.

Cause: PathMatcher.findReplacement matches the path before a rename to a backup name, and unlike
KeptOriginalMatcher.isAnnotatedBefore does not test that the annotations predate it. --control: the name is
Work-archive.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: obsolete, delete

import shutil
import time

from disk_support import IS_CONTROL, run_case, start_household, wait_until, write_file

SAVE_WINDOW_S = 10


def find_violation():
    with start_household("desktop") as (root, desktop):
        old_name, prefix = "Work-archive" if IS_CONTROL else "Work.old", "/Devices/desktop/documents/"
        write_file(root / "documents/Work/previous-job.pdf")
        desktop.add_volume(root / "documents")
        (root / "documents/Work").rename(root / "documents" / old_name)
        desktop.rescan_volumes()
        write_file(root / "documents/Work/contract.pdf")
        time.sleep(SAVE_WINDOW_S + 5)
        desktop.edit_entry(prefix + old_name, set={"hidden": "true", "note": "obsolete, delete"})
        desktop.wait_for_comparison()
        assert desktop.search_paths("ext:pdf") == [prefix + "Work/contract.pdf"], (
            "unexpected matches before the deletion"
        )

        shutil.rmtree(root / "documents" / old_name)
        desktop.wait_for_comparison()
        if attributes := wait_until(lambda: desktop.stat_path(prefix + "Work")["attributes"], 5):
            return f"deleting {old_name} gave Work {attributes}; ext:pdf matches {desktop.search_paths('ext:pdf')}"


run_case(find_violation)
