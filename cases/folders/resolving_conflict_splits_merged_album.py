"""Merged folders show as one, and edits apply to all their records.

Both devices created /Album while apart, and later renamed the merged album concurrently. The user keeps the losing
name. Cause: Conflicts.findConflictedRows lists one conflict per merged record, and ConflictResolver.writeResolution
writes only one record, so the album splits into two folders with a part of the links each. --control creates /Album
once.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: after keeping the name Italy, the folders are

import time

from core_support import IS_CONTROL, create_volume, link_files, list_entries, list_names, pause_sync
from household import run_case, start_household, wait_for_convergence


def find_violation():
    with start_household("desktop", "laptop") as (root, desktop, laptop):
        file_ids = create_volume(desktop, root / "files", ["desktop.jpg", "laptop.jpg"])
        if IS_CONTROL:
            desktop.call_api("PUT", "folders", {"rule": ""}, path="/Album")
        wait_for_convergence(desktop, laptop)
        with pause_sync(laptop, desktop):
            for device in (desktop, laptop):
                device.call_api("PUT", "folders", {"rule": ""}, path="/Album")
                link_files(device, "/Album", file_ids[f"{device.name}.jpg"])
        with pause_sync(laptop, desktop):
            desktop.call_api("POST", "folders/move", {"from": "/Album", "to": "/Italy"})
            time.sleep(0.05)
            laptop.call_api("POST", "folders/move", {"from": "/Album", "to": "/Summer"})
        laptop.run_cli("conflicts", "resolve", list_entries(laptop, "conflicts")[0]["losers"][0]["revision"])
        wait_for_convergence(desktop, laptop)
        actual = {name: list_names(desktop, f"/{name}") for name in list_names(desktop, "/") if name != "Devices"}
        if actual != (expected := {"Italy": ["desktop.jpg", "laptop.jpg"]}):
            return f"after keeping the name Italy, the folders are {actual}; expected {expected}"


run_case(find_violation)
