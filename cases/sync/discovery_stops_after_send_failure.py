"""Devices on one network with discovery converge within 60 s, also if both addresses changed while they were apart.

The desktop's firewall refuses outbound packets for 12 s (a VPN's kill switch). JmDNS answers the failed send with
one recovery, whose own sends fail too, and then closes its socket for good. Discovery.updateResponders keeps the
dead responder for as long as the address is unchanged, and Discovery sets no JmDNS.Delegate, so the desktop neither
announces nor queries until a restart. No log line or status warning says so. `--control` omits the firewall rule.

Found by: the independent test of networks, clocks and power, on bf24f69.
"""

import time

from household import wait_until
from network_support import IS_CONTROL, run_case

DROP_OUTBOUND_RULESET = (
    'table inet filter { chain output { type filter hook output priority 0; oifname "eth0" drop; }; }'
)


def find_violation(fixture):
    desktop_host, laptop_host = fixture.create_host("desktop", "10.77.0.2"), fixture.create_host("laptop", "10.77.0.3")
    desktop = fixture.start_device("desktop", namespace=desktop_host, has_discovery=True)
    laptop = fixture.start_device("laptop", desktop, namespace=laptop_host, has_discovery=True)
    laptop.kill_process()
    desktop_host.replace_address("10.77.0.12")
    time.sleep(15)
    desktop_host.set_firewall("" if IS_CONTROL else DROP_OUTBOUND_RULESET)
    time.sleep(12)
    desktop_host.set_firewall()
    desktop.call_api("PUT", "folders", {}, path="/Holiday")
    time.sleep(5)

    laptop_host.replace_address("10.77.0.13")
    laptop.start_process()
    with laptop_host.create_socket() as probe:
        probe.settimeout(5)
        probe.connect(("10.77.0.12", desktop.peer_port))
    if not wait_until(lambda: "Holiday" in laptop.list_names("/"), 90):
        return (
            f"no connection 90 s after the laptop's return, although TCP connects; "
            f"the desktop's status errors are {desktop.get_status()['errors']}"
        )
    return None


run_case(find_violation)
