"""A file whose owner is connected opens, whichever side dialed (docs/routes.md).

The owner accepts no inbound connection, so it must dial the content stream. `--control` omits the firewall.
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
    if not IS_CONTROL:
        laptop.namespace.set_firewall(INBOUND_FIREWALL)
    volume = fixture.root / "documents"
    volume.mkdir()
    (volume / "essay.txt").write_text("essay")
    laptop.add_volume(volume)
    wait_for_convergence(nas, laptop)
    path = "/Devices/laptop/documents/essay.txt"
    availability = nas.stat_path(path)["availability"]
    outcome, seconds = measure_request(nas, "GET", "content", timeout_s=90, path=path)
    if outcome != 200:
        return f"the file is listed as {availability}, and its read ended after {seconds} s with {outcome}"
    return None


run_case(find_violation)
