"""A frozen owner is reported within 3 s, also if a holder opens the file and delivers no chunk (docs/content.md).

The transfer from the holder got a deadline of its own. `--control` freezes the holder too.
"""

import signal

from away_support import require_condition, share_file
from network_support import IS_CONTROL, Fixture, run_case
from route_support import measure_request, start_devices

FIREWALL = (
    "table ip mtu { chain input { type filter hook input priority 0; ip saddr 10.77.0.4 meta length > 1400 drop; }; }"
)


def find_violation(fixture: Fixture) -> str | None:
    nas, laptop, desktop = start_devices(fixture, "nas", "laptop", "desktop")
    path, _ = share_file(fixture.root, nas, 300_000, laptop, desktop)
    desktop.call_api("PUT", "pins", path=path)
    require_condition("the pin is ready", lambda: desktop.call_api("GET", "pins")["ready"])
    laptop.namespace.set_firewall(FIREWALL)
    for device in (nas, desktop) if IS_CONTROL else (nas,):
        device.process.send_signal(signal.SIGSTOP)
    outcome, duration_s = measure_request(laptop, "GET", "content", timeout_s=90, path=path)
    print(f"refused after {duration_s} s")
    if not str(outcome).startswith("owner_unreachable") or duration_s > 3:
        return f"the read ended after {duration_s} s with {outcome}"
    return None


run_case(find_violation)
