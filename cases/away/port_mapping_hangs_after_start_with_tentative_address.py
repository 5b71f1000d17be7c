"""A device with `remote enable` maps its port again after a start (RTE1, docs/guides/away.md#a-mapped-port).

Trigger: the NAS starts while an IPv6 address is still tentative, as during duplicate address detection after a boot or
the start of a container. The case stretches that phase to 15 s. The NAS then stays at "waiting for the router", with
no error, although the address has become usable. `--control` starts it without a tentative address.

Cause (confirmed in the log and the source of portmapper 2.0.6): NetworkRunnable binds a socket to every local address,
and the BindException ends its only thread. Later requests throw unchecked exceptions, which
PortMapping.updateMappings does not catch, so each retry uses the same dead RouterSession.
"""
# Expected failure: expected a mapped port within 75 s of the start

from away_support import Internet
from gateway_support import Gateway
from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case, run_command
from reports_support import join_from_hotel

DETECTION_S = 15
MAPPING_TIMEOUT_S = 75


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    gateway = Gateway(internet.home)
    nas = internet.home.start_device("nas")
    nas.run_cli("remote", "enable")
    nas.process.terminate()
    nas.process.wait()
    gateway.mappings.clear()
    gateway.install_mappings()
    run_command(*nas.command_prefix, "sysctl", "-qw", f"net.ipv6.conf.eth0.dad_transmits={DETECTION_S}")
    nas.namespace.run_ip(f"address add 2001:db8::2/64 dev eth0 {'nodad' if IS_CONTROL else ''}")
    nas.start_process()
    if wait_until(lambda: nas.call_api("GET", "remote")["state"] == "mapped", MAPPING_TIMEOUT_S):
        return None if join_from_hotel(internet, nas) else "expected a join through the mapped port; it failed"
    if "tentative" in nas.namespace.run_ip("address show"):
        raise RuntimeError("an address is still tentative")
    status = nas.call_api("GET", "remote")
    return (
        f"expected a mapped port within {MAPPING_TIMEOUT_S} s of the start; got the state {status['state']!r},"
        f" the error {status['error']!r} and {len(gateway.mappings)} mappings"
    )


run_case(find_violation)
