"""A port mapping ends on `remote disable` (RTE3, docs/guides/away.md).

Trigger: the router misses one renewal, as during a short Wi-Fi outage, and keeps the mapping. `remote disable` runs
when the router answers again, and prints "Port mapping is off". `--control` omits the outage.

Cause (inferred from the code): PortMapping.updateMappings closes the RouterSession after any failure, and with it
forgets the mappings. applyScope(OFF) then has no session, sends nothing, and reports success.
"""
# Expected failure: expected no mapping 30 s after 'Port mapping is off.'

from away_support import Internet, require_condition
from gateway_support import NAT_PMP_PORT, Gateway
from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case

REMOVAL_TIMEOUT_S = 30


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    gateway = Gateway(internet.home)
    nas = internet.home.start_device("nas")
    nas.run_cli("remote", "enable")
    if not IS_CONTROL:
        rule = f"udp dport {NAT_PMP_PORT} drop"
        nas.namespace.set_firewall(f"table ip loss {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}")
        require_condition("the renewal fails", lambda: nas.call_api("GET", "remote")["state"] == "failed")
        nas.namespace.set_firewall()

    result = nas.run_cli("remote", "disable")
    if not wait_until(lambda: not gateway.mappings, REMOVAL_TIMEOUT_S):
        return f"expected no mapping {REMOVAL_TIMEOUT_S} s after {result.stdout.strip()!r}; got {gateway.mappings}"
    return None


run_case(find_violation)
