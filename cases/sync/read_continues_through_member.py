"""A read continues through a member when the direct path to its owner silently fails (docs/routes.md).

Later reads take that route too, while the direct link is dead but not yet closed. `--control` omits the fault.
"""

from away_support import find_read_violation, share_file
from network_support import IS_CONTROL, Fixture, run_case, run_command
from route_support import start_devices

LAPTOP_FIREWALL = "table inet filter { chain input { type filter hook input priority 0; ip saddr 10.77.0.4 drop; }; }"
MAX_PAUSE_S = 3.5  # 3 s, and the 0.4 s that one run of 1 MiB takes on the desktop's link.


def find_violation(fixture: Fixture) -> str | None:
    nas, desktop, laptop = start_devices(fixture, "nas", "desktop", "laptop")
    run_command(*desktop.command_prefix, *"tc qdisc add dev eth0 root tbf rate 20mbit burst 64k latency 50ms".split())
    large_file, small_file = (share_file(fixture.root, desktop, size, nas, laptop) for size in (12 << 20, 1000))
    return find_read_violation(
        laptop, large_file, lambda: desktop.namespace.set_firewall("" if IS_CONTROL else LAPTOP_FIREWALL), MAX_PAUSE_S
    ) or find_read_violation(laptop, small_file)


run_case(find_violation)
