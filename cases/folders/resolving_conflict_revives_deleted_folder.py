"""A resolution supersedes only the revisions that it names; a saved deletion that saw both rules stays in effect.

Cause: Conflicts.findConflictedRows still lists the rule conflict of a deleted folder. ReplicaEditor.resolveConflict
writes a new rule revision but calls FolderWriter.extendDeletion only for entity records, so
StoredFolders.deriveStatus takes the resolution for a rule change that was concurrent with the deletion. --control
resolves the conflict before the deletion.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: after keeping the winning rule of the deleted /Tax, / lists

from core_support import IS_CONTROL, list_entries, list_names, pause_sync
from household import run_case, start_household, wait_for_convergence


def keep_all_winners(device):
    for conflict in list_entries(device, "conflicts"):
        device.call_api(
            "POST",
            "conflicts/resolve",
            {"keep": conflict["winner"]["revision"], "discard": [loser["revision"] for loser in conflict["losers"]]},
        )


def find_violation():
    with start_household("desktop", "laptop") as (_, desktop, laptop):
        desktop.call_api("PUT", "folders", {"rule": ""}, path="/Tax/Receipts")
        wait_for_convergence(desktop, laptop)
        with pause_sync(laptop, desktop):
            desktop.call_api("PATCH", "folders", {"rule": "ext:pdf"}, path="/Tax")
            laptop.call_api("PATCH", "folders", {"rule": "ext:odt"}, path="/Tax")
        if IS_CONTROL:
            keep_all_winners(desktop)
        desktop.call_api("DELETE", "folders", path="/Tax")
        wait_for_convergence(desktop, laptop)
        assert list_names(laptop, "/") == ["Devices"]
        keep_all_winners(desktop)
        wait_for_convergence(desktop, laptop)
        if (actual := list_names(laptop, "/")) != ["Devices"]:
            return (
                f"after keeping the winning rule of the deleted /Tax, / lists {actual} "
                f"and /Tax lists {list_names(laptop, '/Tax')}; expected ['Devices']"
            )


run_case(find_violation)
