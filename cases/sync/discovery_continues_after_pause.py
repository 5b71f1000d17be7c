"""`sync pause` stops discovery.

JmDNS sent queries and announcements while it closed. --control starts the device without discovery.

Found by: an independent test of 0.2.0.
"""

import re
import time

from household import wait_until
from network_support import IS_CONTROL, run_case, run_command

COUNTER_RULESET = "table inet filter { chain output { type filter hook output priority 0; udp dport 5353 counter; }; }"


def count_packets(host):
    return int(re.search(r"packets (\d+)", run_command(*host.command_prefix, "nft", "list", "ruleset"))[1])


def find_violation(fixture):
    host = fixture.create_host("laptop", "10.77.0.2")
    host.set_firewall(COUNTER_RULESET)
    laptop = fixture.start_device("laptop", namespace=host, has_discovery=not IS_CONTROL)
    if not IS_CONTROL and not wait_until(lambda: count_packets(host)):
        return "discovery did not start"
    laptop.call_api("POST", "sync/pause")
    time.sleep(1)  # A send that has begun may complete.
    paused_count = count_packets(host)
    time.sleep(5)
    if packet_count := count_packets(host) - paused_count:
        return f"the paused device sent {packet_count} multicast DNS packets"
    laptop.call_api("POST", "sync/resume")
    if not IS_CONTROL and not wait_until(lambda: count_packets(host) > paused_count):
        return "discovery did not resume"


run_case(find_violation)
