"""B13: `conflicts` names the subject of each conflict.

Trigger: two devices edit one clutter pattern concurrently. --control syncs between the edits.
Cause: the command printed the ID of a conflict without a name, which is zero for a setting of the household.
Found by: the independent test of clients and connectors.
"""

import sys

from household import run_case, start_household, wait_for_convergence

IS_CONTROL = "--control" in sys.argv


def find_violation():
    with start_household("nas", "laptop") as (_, nas, laptop):
        wait_for_convergence(nas, laptop)
        if not IS_CONTROL:
            laptop.run_cli("sync", "pause")
        nas.run_cli("clutter", "add", "foo")
        if IS_CONTROL:
            wait_for_convergence(nas, laptop)
        laptop.run_cli("clutter", "add", "foo")
        laptop.run_cli("clutter", "remove", "foo")
        laptop.run_cli("sync", "resume")
        wait_for_convergence(nas, laptop)
        expected_line = "No conflicts." if IS_CONTROL else "Household: clutter:foo"
        if (line := nas.run_cli("conflicts").stdout.splitlines()[0]) != expected_line:
            return f"conflicts prints {line!r}, expected {expected_line!r}"


run_case(find_violation)
