"""docs/guides/stolen-device.md: edits "can be undone from their history"; X3: history keeps 32 revisions.

Trigger: a folder is created with a rule, and that rule is replaced once. `history` and `stat` then show the first rule
nowhere, also with --json, so the edit cannot be undone. The same holds for the first grouping.

Cause (confirmed by the control): the first rule is part of the folder's own revision, and Inspector.describeValue
leaves it out as soon as the folder has a `rule` property. --control sets the first rule with `folder edit`.
"""
# Expected failure: history of /Taxes: expected both rules

from network_support import IS_CONTROL, run_case
from user_support import join_lines

FIRST_RULE = "ext:pdf,docx (tag:tax OR name:*invoice*)"


def find_violation(fixture):
    laptop = fixture.start_device("laptop")
    if IS_CONTROL:
        laptop.run_cli("folder", "create", "/Taxes")
    laptop.run_cli("folder", "edit" if IS_CONTROL else "create", "/Taxes", "--rule", FIRST_RULE)
    laptop.run_cli("folder", "edit", "/Taxes", "--rule", "kind:video")
    history = laptop.run_cli("history", "/Taxes").stdout
    if "invoice" not in history or "kind:video" not in history:
        return f"history of /Taxes: expected both rules, got {join_lines(history)!r}"


run_case(find_violation)
