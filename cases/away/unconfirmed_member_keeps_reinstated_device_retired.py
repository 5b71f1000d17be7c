"""A device that trusts the recovery key follows its order, and so saves edits again (SEC4).

docs/guides/stolen-device.md: the command runs "on any of your devices, even one that the thief has retired. Each
device that trusts the key follows".

Trigger: nobody ran `recovery-key confirm` on one spare computer. The thief retires the desktop, the owner expels the
thief on the desktop, and the spare is later switched off. The desktop syncs with the NAS, but refuses every edit, also
after a restart, and advises joining again. `--control` confirms the key on the spare beforehand.

Cause (inferred from the code): the spare refuses the desktop once more, LinkManager.establishLink stores that verdict,
and Transport.isReportedRetired lets it outrank the order until the spare has accepted a link.
"""
# Expected failure: expected the reinstated desktop

import json
import time

from away_support import require_condition
from core_support import create_volume
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Fixture, run_case

EDIT_TIMEOUT_S = 30


def find_violation(fixture: Fixture) -> str | None:
    key_path = fixture.root / "recovery-key"
    nas = fixture.start_device("nas")
    spare = fixture.start_device("spare", nas)
    fingerprint = json.loads(nas.run_cli("recovery-key", "create", key_path, "--json").stdout)["fingerprint"]
    if IS_CONTROL:
        spare.run_cli("recovery-key", "confirm", fingerprint)
    desktop, stolen = (fixture.start_device(name, nas) for name in ("desktop", "stolen"))
    file_id = create_volume(desktop, fixture.root / "docs", ["tax.txt"])["tax.txt"]
    wait_for_convergence(nas, spare, desktop, stolen)
    stolen.run_cli("device", "retire", "desktop")
    require_condition("the desktop is refused", lambda: desktop.get_status()["retired"])

    desktop.run_cli("device", "retire", "stolen", "--recovery-key", key_path)
    require_condition("the NAS follows the order", lambda: "nas" in desktop.list_connected_peers())
    time.sleep(5)
    spare.kill_process()

    edits = {"edits": [{"id": file_id, "set": {"note": "active again"}}]}
    if not wait_until(lambda: desktop.send_request("POST", "edits", edits)[0] == 200, EDIT_TIMEOUT_S):
        status, content = desktop.send_request("POST", "edits", edits)
        return (
            f"expected the reinstated desktop, connected to {desktop.list_connected_peers()}, to save an edit;"
            f" got status {status} with {json.loads(content).get('code')}"
        )
    return None


run_case(find_violation)
