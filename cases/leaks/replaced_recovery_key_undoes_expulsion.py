"""An expulsion with the recovery key is final, also when the key is replaced (SEC4).

Trigger: the stolen device has invited an accomplice and retired the laptop. The owner expels it on the NAS, and
replaces the key on the laptop, which has not synced since. `--control` lets the laptop sync first.

Cause (inferred from the code): MembershipLog.isCurrentOrder counts only the orders of the newest key, and
RecoveryService.installKey signs again only the orders that its own device has. Every device then drops the expulsion,
so the thief's statements count again.
"""
# Expected failure: expected the active devices ['desktop', 'laptop', 'nas'] and no read by the accomplice after the

import json
import time

from away_support import require_condition
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Device, Fixture, run_case

SETTLE_S = 10


def list_active_names(device: Device) -> list[str]:
    devices = device.call_api("GET", "devices", allow_stale="true")["devices"]
    return sorted(entry["name"] for entry in devices if not entry["retired"])


def find_violation(fixture: Fixture) -> str | None:
    old_key, new_key = fixture.root / "old-key", fixture.root / "new-key"
    nas = fixture.start_device("nas")
    fingerprint = json.loads(nas.run_cli("recovery-key", "create", old_key, "--json").stdout)["fingerprint"]
    desktop, laptop, stolen = (fixture.start_device(name, nas) for name in ("desktop", "laptop", "stolen"))
    for device in (desktop, laptop, stolen):
        device.run_cli("recovery-key", "confirm", fingerprint)
    (fixture.root / "docs").mkdir()
    (fixture.root / "docs" / "tax.txt").write_text("private")
    nas.add_volume(fixture.root / "docs")
    wait_for_convergence(nas, desktop, laptop, stolen)
    laptop.run_cli("sync", "pause")

    # The NAS is off during the theft, so only the desktop hears of the accomplice.
    nas.kill_process()
    accomplice = fixture.start_device("accomplice", stolen)
    wait_for_convergence(stolen, accomplice, desktop)
    stolen.run_cli("device", "retire", "laptop")
    require_condition("the desktop has the retirement", lambda: "laptop" not in list_active_names(desktop))
    for device in (desktop, stolen, accomplice):
        device.run_cli("sync", "pause")
    nas.start_process()
    nas.run_cli("device", "retire", "stolen", "--recovery-key", old_key)
    for device in (desktop, stolen, accomplice):
        device.run_cli("sync", "resume")
    expected_names = ["desktop", "laptop", "nas"]
    wait_for_convergence(nas, desktop)
    require_condition("the order is in force", lambda: list_active_names(desktop) == expected_names)

    if IS_CONTROL:
        laptop.run_cli("sync", "resume")
        wait_for_convergence(nas, desktop, laptop)
    result = laptop.run_cli("recovery-key", "create", new_key, "--replace", old_key, check=False)
    laptop.run_cli("sync", "resume")
    if result.returncode:  # A device may refuse to replace the key before it has synced.
        wait_for_convergence(nas, desktop, laptop)
        new_key.unlink(missing_ok=True)
        laptop.run_cli("recovery-key", "create", new_key, "--replace", old_key)
    wait_until(lambda: nas.call_api("GET", "recovery-key")["fingerprint"] != fingerprint, 30)
    time.sleep(SETTLE_S)

    status, content = accomplice.send_request("GET", "content", path="/Devices/nas/docs/tax.txt", allow_stale="true")
    names = list_active_names(nas)
    if names != expected_names or status == 200:
        return (
            f"expected the active devices {expected_names} and no read by the accomplice after the key's replacement;"
            f" got {names}, and status {status} with {content[:20]!r}"
        )
    return None


run_case(find_violation)
