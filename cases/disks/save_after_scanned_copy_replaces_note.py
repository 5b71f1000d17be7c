#!/usr/bin/env python3
"""Saving a file shortly after copying it replaces its note with that of the copy, although scans told the two apart.

Promise (A2, IDN3, docs/matching.md): no rescan changes an annotation. Both files share annotations for "a copy, and an
unscanned save", where unscanned means that no scan ran between the steps. (A3 alone lets a copy share them.)

Trigger: an annotated file is copied under another name. A scan lists both, and the copy gets a note of its own. Within
10 s the original is saved as editors do, by renaming a temporary file. With --control it is overwritten in place.

Cause (read in the code, not confirmed by a change): ReplacedContentMatcher.matchContent accepts each candidate that
appeared within SAVE_WINDOW_MILLIS of the save, also one that an earlier scan had recorded beside the original.
"""
# Expected failure: expected the notes ['paid', 'do not send'] on the original and the copy

import shutil

from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_until

ORIGINAL, COPY = "/Devices/nas/docs/invoice-may.txt", "/Devices/nas/docs/drafts/template.txt"


def find_violation():
    with start_household("nas") as (root, nas):
        documents = root / "docs"
        write_file(documents / "invoice-may.txt", 5000)
        (documents / "drafts").mkdir()
        nas.add_volume(documents)
        nas.edit_entry(ORIGINAL, set={"note": "paid"})
        nas.call_api("POST", "digest", path=ORIGINAL)
        nas.wait_for_comparison()
        shutil.copyfile(documents / "invoice-may.txt", documents / "drafts/template.txt")
        nas.rescan_volumes()
        nas.edit_entry(COPY, set={"note": "do not send"})
        nas.wait_for_comparison()
        write_file(documents / ("invoice-may.txt" if IS_CONTROL else "save.tmp"), 6000)
        if not IS_CONTROL:
            (documents / "save.tmp").rename(documents / "invoice-may.txt")
        nas.wait_for_comparison()

        def get_notes():
            return [nas.get_note(ORIGINAL), nas.get_note(COPY)]

        if wait_until(lambda: get_notes() != ["paid", "do not send"], 8):
            return f"expected the notes ['paid', 'do not send'] on the original and the copy; got {get_notes()}"
        return None


run_case(find_violation)
