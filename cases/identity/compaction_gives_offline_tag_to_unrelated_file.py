"""A3: an annotation never lands on an unrelated file.

A laptop that is offline gives scan.pdf its first tag. Meanwhile the NAS's file is renamed and filed on another volume,
and the next document is scanned to scan.pdf. Each step is scanned. Other edits then make the NAS compact its index.
After the sync the tag must be on the filed document, and never on the new scan.pdf. --control omits the other edits.

Cause: a file without annotations leaves a bare tombstone, and its rename survives only in superseded rows, which a
compaction removes. PathMatcher took the file at the path of the laptop's anchor for a save. It no longer does, but the
anchor does not identify the filed document either, so the tag is missing.
"""
# Expected failure: tag:paid lists [] instead of

import shutil

from core_support import IS_CONTROL, count_log_lines, create_volume, list_entries, pause_sync
from household import run_case, start_household, wait_for_convergence, wait_until

FILED_PATH, UNRELATED_PATH = "/Devices/nas/archive/invoice.pdf", "/Devices/nas/inbox/scan.pdf"


def edit_until_compaction(device, file_id):
    for _ in range(4):
        edits = [{"id": file_id, "set": {"rating": index % 5}} for index in range(10_000)]
        device.call_api("POST", "edits", {"edits": edits})
    if not wait_until(lambda: count_log_lines(device, "compacted the index"), 120):
        raise RuntimeError(f"{device.name} did not compact its index within 120 s")


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        create_volume(nas, root / "inbox", ["scan.pdf"])
        other_id = create_volume(nas, root / "archive", ["manual.pdf"])["manual.pdf"]
        wait_for_convergence(nas, laptop)

        with pause_sync(laptop, nas):
            laptop.edit_entry(UNRELATED_PATH, add_tags=["paid"])
            renamed_path = (root / "inbox" / "scan.pdf").rename(root / "inbox" / "invoice.pdf")
            nas.rescan_volumes()
            shutil.copy2(renamed_path, root / "archive")
            renamed_path.unlink()
            nas.rescan_volumes()
            (root / "inbox" / "scan.pdf").write_text("another document")
            nas.rescan_volumes()
            if not IS_CONTROL:
                edit_until_compaction(nas, other_id)

        def list_tagged_paths():
            return [entry["path"] for entry in list_entries(nas, "search", rule="tag:paid show:copies")]

        paths = wait_until(list_tagged_paths, 30)
        if UNRELATED_PATH in paths:
            return f"the tag is on the unrelated {UNRELATED_PATH}: tag:paid lists {paths}"
        if paths != [FILED_PATH]:
            return f"tag:paid lists {paths} instead of {FILED_PATH}"


run_case(find_violation)
