"""If the direct path passes only small packets, a read goes through a member (docs/routes.md).

The direct route answered probes and handshakes, so every new stream took it. `--control` drops no packet.
"""

# Needs idle cores: it asserts the deadlines of reads.

from away_support import find_read_violation, share_file
from network_support import IS_CONTROL, Fixture, run_case
from route_support import start_devices

FIREWALL = (
    "table ip mtu { chain input { type filter hook input priority 0; ip saddr 10.77.0.3 meta length > 1400 drop; }; }"
)


def find_violation(fixture: Fixture) -> str | None:
    nas, desktop, laptop = start_devices(fixture, "nas", "desktop", "laptop")
    file = share_file(fixture.root, desktop, 3 << 20, nas, laptop)
    laptop.namespace.set_firewall("" if IS_CONTROL else FIREWALL)
    return find_read_violation(laptop, file)


run_case(find_violation)
