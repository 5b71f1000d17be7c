"""A file opens after its owner has moved to an address that accepts no connection (docs/routes.md).

The new link replaces the old one, so the owner still counted as dialable, and a read waited for 60 s.
`--control` omits the firewall.
"""

from household import wait_for_convergence
from network_support import IS_CONTROL, run_case
from route_support import measure_request, start_devices

INBOUND_FIREWALL = (
    "table inet filter { chain input { type filter hook input priority 0; "
    'iifname "eth0" tcp flags & (syn|ack) == syn drop; }; }'
)


def find_violation(fixture):
    nas, laptop = start_devices(fixture, "nas", "laptop")
    volume = fixture.root / "documents"
    volume.mkdir()
    (volume / "essay.txt").write_text("essay")
    (volume / "notes.txt").write_text("some notes")
    laptop.add_volume(volume)
    wait_for_convergence(nas, laptop)
    if nas.send_request("GET", "content", path="/Devices/laptop/documents/notes.txt")[0] != 200:
        raise RuntimeError("the read before the move failed")
    laptop.namespace.set_firewall("" if IS_CONTROL else INBOUND_FIREWALL)
    laptop.namespace.replace_address("10.77.0.13")
    laptop.call_api("PUT", "folders", {}, path="/Holiday")
    wait_for_convergence(nas, laptop)
    path = "/Devices/laptop/documents/essay.txt"
    outcome, duration_s = measure_request(nas, "GET", "content", timeout_s=90, path=path)
    return None if outcome == 200 else f"the read ended after {duration_s} s with {outcome}"


run_case(find_violation)
