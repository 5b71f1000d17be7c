"""A folder's location, rule and grouping never conflict with each other.

The folder earlier survived a deletion through a concurrent link. Cause: FolderWriter.editFolder (also addLinks and
removeLinks) calls cancelDeletion, which writes a location revision with the old name. That revision conflicts with
a concurrent rename, and wins if it is later. --control leaves out the earlier deletion.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: after a rename and a concurrent rule change, / lists

import time

from core_support import IS_CONTROL, create_volume, link_files, list_entries, list_names, pause_sync
from household import run_case, start_household, wait_for_convergence


def find_violation():
    with start_household("desktop", "laptop") as (root, desktop, laptop):
        file_ids = create_volume(desktop, root / "files", ["photo.jpg"])
        desktop.call_api("PUT", "folders", {"rule": ""}, path="/Old name")
        wait_for_convergence(desktop, laptop)
        with pause_sync(laptop, desktop):
            if not IS_CONTROL:
                desktop.call_api("DELETE", "folders", path="/Old name")
            link_files(laptop, "/Old name", file_ids["photo.jpg"])
        assert not list_entries(desktop, "conflicts")
        with pause_sync(laptop, desktop):
            desktop.call_api("POST", "folders/move", {"from": "/Old name", "to": "/New name"})
            time.sleep(0.05)
            laptop.call_api("PATCH", "folders", {"rule": "ext:pdf"}, path="/Old name")
        names, conflicts = list_names(desktop, "/"), list_entries(desktop, "conflicts")
        if names != ["Devices", "New name"] or conflicts:
            return (
                f"after a rename and a concurrent rule change, / lists {names} with "
                f"{len(conflicts)} conflicts; expected ['Devices', 'New name'] with 0"
            )


run_case(find_violation)
