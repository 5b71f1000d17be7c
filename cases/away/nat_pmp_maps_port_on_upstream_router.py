"""`remote enable` says "reachable" only of a port that is, and asks only this device's router (RTE1, RTE3).

Trigger: double NAT. The NAS is behind a router without port mapping, which is behind the provider's router at
192.168.10.1, with NAT-PMP. The command opens two ports on the outer router, which lead to the inner router's firewall.
It exits 0, prints "This device is reachable at ...", and publishes that address. `--control` attaches the NAS to the
outer router.

Cause (confirmed in the source of portmapper 2.0.6): NatPmpPortMapper.identify sends to about 50 common gateway
addresses and uses any that answers. RFC 6886 section 3.2 sends only to the default gateway. RouterSession does not
check that the mapper is that gateway.
"""

from away_support import Internet, create_namespace
from gateway_support import Gateway
from network_support import IS_CONTROL, Fixture, run_case, run_command
from reports_support import enable_remote, join_from_hotel

INNER_FIREWALL = """table ip nat {
    chain input { type filter hook input priority 0; iifname "eth0" ct state new drop; }
    chain postrouting { type nat hook postrouting priority 100; oifname "eth0" masquerade; }
}"""


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    gateway = Gateway(internet.home)
    host = create_namespace(fixture)
    if IS_CONTROL:
        internet.home.attach_host(host)
    else:
        inner_router = create_namespace(fixture)
        internet.home.attach_host(inner_router)
        inner_router.run_ip(
            f"link add name lan type veth peer name eth0 netns {host.holder.pid}",
            "address add 192.168.68.1/24 dev lan",
            "link set lan up",
        )
        run_command(*inner_router.command_prefix, "sysctl", "-qw", "net.ipv4.ip_forward=1")
        inner_router.set_firewall(INNER_FIREWALL)
        host.run_ip("address add 192.168.68.2/24 dev eth0", "link set eth0 up", "route add default via 192.168.68.1")
    nas = fixture.start_device("nas", namespace=host)
    status, output = enable_remote(nas)
    if status is None or (gateway.request_count and not IS_CONTROL):
        return f"expected a refusal and no request to the outer router; got {gateway.request_count} requests: {output}"
    if status != 0:
        return f"expected a mapped port; got exit status {status}: {output}" if IS_CONTROL else None
    if not join_from_hotel(internet, nas):
        return (
            f"expected a refusal or a working address; got {output!r}, {len(gateway.mappings)} mappings on the outer"
            " router, and a join from away fails"
        )
    return None


run_case(find_violation)
