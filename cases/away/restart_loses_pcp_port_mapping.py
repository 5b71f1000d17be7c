"""After a restart, a device with `remote enable` still publishes its mapped port (RTE1, RTE3, docs/guides/away.md).

Trigger: the NAS restarts behind a router that speaks only PCP and grants the requested lease of 20 minutes. The
mapping still forwards, but the NAS withdraws its public address, so a new laptop cannot join from away.
`--control` omits the restart.

Cause (inferred from the code): RouterSession keeps no PCP nonce across runs, so the router refuses the same port
until the lease ends (RFC 6887), and PortMapping then reports FAILED without an address.
"""
# Expected failure: expected a join through the mapped port 60 s after the restart

import struct

from away_support import Internet, create_namespace
from gateway_support import PcpGateway
from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case

LEASE_S = 1200
MAPPING_TIMEOUT_S = 60


class LongLeaseGateway(PcpGateway):
    def create_response(self, request: bytes, client_host: str) -> bytes:
        response = super().create_response(request, client_host)
        has_lifetime = any(response[4:8])
        return response[:4] + struct.pack("!I", LEASE_S) + response[8:] if has_lifetime else response


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    gateway = LongLeaseGateway(internet.home)
    nas = internet.home.start_device("nas")
    nas.run_cli("remote", "enable")
    if not IS_CONTROL:
        nas.process.terminate()
        nas.process.wait()
        nas.start_process()
    wait_until(lambda: nas.call_api("GET", "remote")["state"] == "mapped", MAPPING_TIMEOUT_S)

    host = create_namespace(fixture)
    internet.hotel.attach_host(host)
    laptop = fixture.create_device("laptop", namespace=host)
    result = laptop.run_cli("join", nas.run_cli("invite").stdout.strip(), "--name", "laptop", check=False)
    if result.returncode:
        return (
            f"expected a join through the mapped port {MAPPING_TIMEOUT_S} s after the restart; got exit status"
            f" {result.returncode}, {len(gateway.mappings)} mappings, and {nas.call_api('GET', 'remote')['error']!r}"
        )
    return None


run_case(find_violation)
