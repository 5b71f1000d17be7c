"""`remote enable` says "reachable" only of a public address (RTE1, docs/guides/away.md#a-mapped-port).

Trigger: the home has Dual-Stack Lite, so its router's IPv4 side has 192.0.0.2 (RFC 6333 section 5.7), which is not
globally reachable (RFC 6890). The command exits 0 with "This device is reachable at 192.0.0.2", where it says "use a
relay" for other carrier-grade NATs. `--control` reports the shared address 100.64.0.2.

Cause (confirmed in the code): LocalHosts.isPublic does not know 192.0.0.0/24.
"""

from away_support import Internet
from network_support import IS_CONTROL, Fixture, run_case
from reports_support import UpnpRouter, enable_remote


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    router = UpnpRouter(internet.home)
    router.reported_host = "100.64.0.2" if IS_CONTROL else "192.0.0.2"
    status, output = enable_remote(internet.home.start_device("nas"))
    if status and "behind another NAT: use a relay" in output:
        return f"expected no open port after the refusal; got {router.mappings}" if router.mappings else None
    return f"expected a refusal that advises a relay; got exit status {status}: {output}"


run_case(find_violation)
