"""A version stays restorable for its retention, whatever one clock says (BAK3, BAK4).

Trigger: the laptop's clock falls back by a day, and it overwrites a file whose copy is younger than that. The former
content stays in versions/, but no time restores it. A time before the overwrite gives the new content with status 0.

Cause: the revision is dated before the span that it ends, so FileHistory.replaceSpans leaves an empty span, which no
time selects, and marks nothing as uncertain.
"""

from backups_support import DAY_S, SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"thesis.txt": "the original"}, clock_offset_s=0)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    offset_s = 0 if IS_CONTROL else -DAY_S
    times = [mark_time(), mark_time(offset_s)]
    laptop.set_clock_offset(offset_s)
    (docs / "thesis.txt").write_text("overwritten")
    wait_for_backups(laptop, nas)

    restores = [restore_path(fixture, nas, SOURCE, "--before", each) for each in times]
    if all(restore.files.get("thesis.txt") != "the original" for restore in restores):
        return f"expected the original at one of the times before the overwrite, got {restores}"


run_case(find_violation)
