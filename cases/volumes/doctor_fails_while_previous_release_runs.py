"""`doctor` exits with 1, and does not name the cause, while the device still runs 0.3.0 after an update.

Promise: "Only a failed test makes the exit status 1", and a rebuild does not disturb a running device
(docs/installation.md).
Trigger: the package or checkout is updated, and `doctor` runs before the device is restarted.
Cause (confirmed by the error): DoctorCommand.checkRoutes requests /v1/relays, which 0.3.0 lacks, and only the request
for the status is guarded. The volumes and errors of the device are not reported either.
--control restarts the device first. The first run builds 0.3.0 from the repository's history.
"""
# Expected failure: expected exit status 0 from doctor

from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import build_release


def find_violation():
    old_launcher = build_release()
    with Household() as household:
        nas = household.add_device("nas", launcher=old_launcher)
        nas.launcher = "./hometree"
        if IS_CONTROL:
            nas.stop_process()
            nas.start_process()
        result = nas.run_cli("doctor", check=False)
        if result.returncode != 0:
            return f"expected exit status 0 from doctor, got {result.returncode}: {result.stderr.strip()}"


run_case(find_violation)
