"""If no route passes large packets, a read is refused within 3 s (P2).

The owner's small replies kept the read waiting for 60 s. `--control` drops all of the owner's packets.
"""

from away_support import share_file
from network_support import IS_CONTROL, Fixture, run_case
from route_support import measure_request, start_devices

MAX_PACKET_BYTES = 0 if IS_CONTROL else 1400


def find_violation(fixture: Fixture) -> str | None:
    nas, laptop = start_devices(fixture, "nas", "laptop")
    path, _ = share_file(fixture.root, nas, 1 << 20, laptop)
    laptop.namespace.set_firewall(
        "table ip mtu { chain input { type filter hook input priority 0; "
        f"ip saddr 10.77.0.2 meta length > {MAX_PACKET_BYTES} drop; }}; }}"
    )
    outcome, duration_s = measure_request(laptop, "GET", "content", timeout_s=10, path=path)
    print(f"the read took {duration_s} s")
    if not str(outcome).startswith("owner_unreachable") or duration_s > 3:
        return f"the read ended with {outcome} after {duration_s} s"
    return None


run_case(find_violation)
