"""A rule change that is concurrent with the deletion of a folder keeps the folder complete.

The deleting device had also changed the rule, later than the other device. Cause: FolderRecord.arePropertiesCovered
tests only the winning rule against the deletion's vector, not the losing leaves. --control leaves out the deleting
device's rule change.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: expected ['Receipts']

import time

from core_support import IS_CONTROL, list_names, pause_sync
from household import run_case, start_household, wait_for_convergence


def find_violation():
    with start_household("desktop", "laptop") as (_, desktop, laptop):
        desktop.call_api("PUT", "folders", {"rule": ""}, path="/Tax/Receipts")
        wait_for_convergence(desktop, laptop)
        with pause_sync(laptop, desktop):
            laptop.call_api("PATCH", "folders", {"rule": "ext:pdf"}, path="/Tax")
            time.sleep(0.05)
            if not IS_CONTROL:
                desktop.call_api("PATCH", "folders", {"rule": "ext:odt"}, path="/Tax")
            desktop.call_api("DELETE", "folders", path="/Tax")
        if (actual := list_names(laptop, "/Tax")) != ["Receipts"]:
            return f"/Tax {'returns 404' if actual is None else f'lists {actual}'}; expected ['Receipts']"


run_case(find_violation)
