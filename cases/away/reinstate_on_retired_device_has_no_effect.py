"""`device reinstate NAME --recovery-key FILE` brings back a device that was retired by mistake, or fails (SEC4).

Trigger: the command runs on the retired laptop itself, where the owner sees the refusal. It exits with 0, and prints
that the laptop is active and that the other devices follow. `--control` runs it on the NAS.

Cause (inferred from the code): MembershipLog.createOrder reverses only the retirement statements that the issuer
holds. A retired device never receives its own, because its links are closed before the notice is sent, so its order
reverses nothing.
"""
# Expected failure: expected the laptop to sync within 60 s of 'Device "laptop" is active.'

import json
import time

from away_support import require_condition
from core_support import create_volume
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Fixture, run_case

PATH = "/Devices/nas/docs/tax.txt"
CONVERGENCE_TIMEOUT_S = 60


def find_violation(fixture: Fixture) -> str | None:
    key_path = fixture.root / "recovery-key"
    nas = fixture.start_device("nas")
    nas.run_cli("recovery-key", "create", key_path)
    laptop = fixture.start_device("laptop", nas)
    create_volume(nas, fixture.root / "docs", ["tax.txt"])
    wait_for_convergence(nas, laptop)
    edits = {"edits": [{"id": laptop.stat_path(PATH)["id"], "set": {"note": "back again"}}]}
    nas.run_cli("device", "retire", "laptop")
    require_condition("the laptop is refused", lambda: laptop.get_status()["retired"])

    command = ("device", "reinstate", "laptop", "--recovery-key", key_path)
    result = (nas if IS_CONTROL else laptop).run_cli(*command, check=False)
    if result.returncode:  # The laptop may refuse, and send its owner to another device.
        result = nas.run_cli(*command)
    time.sleep(3)

    def has_edit_arrived() -> bool:
        laptop.send_request("POST", "edits", edits)
        time.sleep(1)
        return bool(nas.stat_path(PATH)["attributes"].get("note"))

    if not wait_until(has_edit_arrived, CONVERGENCE_TIMEOUT_S):
        status, content = laptop.send_request("POST", "edits", edits)
        return (
            f"expected the laptop to sync within {CONVERGENCE_TIMEOUT_S} s of {result.stdout.splitlines()[0]!r};"
            f" got peers {laptop.list_connected_peers()}, and status {status} for an edit:"
            f" {json.loads(content).get('code')}"
        )
    return None


run_case(find_violation)
