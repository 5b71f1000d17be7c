"""A deleted file's annotations must not go to a file whose size, mtime and SHA-256 all differ.

Trigger: the other file began as a copy (`cp -a 2025 2026`) and was rewritten before the original was annotated.
Cause: ContentMatcher.listMatchingSources and hasSameContent accept any retained earlier revision of the candidate,
also one that was superseded while the source existed. --control: the second file is written directly and is never a
copy.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: from the deleted 2025/return.ods

import shutil

from disk_support import IS_CONTROL, run_case, start_household, wait_until, write_file


def find_violation():
    with start_household("desktop") as (root, desktop):
        write_file(root / "tax/2025/return.ods", size=5000, mtime=1_700_000_000.5)
        desktop.add_volume(root / "tax")
        if not IS_CONTROL:
            shutil.copytree(root / "tax/2025", root / "tax/2026")
        desktop.wait_for_comparison()
        write_file(root / "tax/2026/return.ods", size=7000)
        desktop.wait_for_comparison()

        desktop.edit_entry(
            "/Devices/desktop/tax/2025/return.ods",
            set={"note": "filed and paid", "hidden": "true"},
            add_tags=["to-delete"],
        )
        desktop.wait_for_comparison()
        (root / "tax/2025/return.ods").unlink()
        desktop.wait_for_comparison()
        path = "/Devices/desktop/tax/2026/return.ods"
        if wait_until(lambda: desktop.get_note(path), 5):
            details = desktop.stat_path(path)
            return (
                f"2026/return.ods got {details['attributes']} and tags "
                f"{details['tags']} from the deleted 2025/return.ods"
            )


run_case(find_violation)
