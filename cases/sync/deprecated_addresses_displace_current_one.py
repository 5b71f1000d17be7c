"""A device publishes its current IPv6 address, however many deprecated ones it has (docs/routes.md).

It published the eight addresses that sort first. `--control` adds only two deprecated ones.
"""

from network_support import IS_CONTROL, Fixture, run_case


def find_violation(fixture: Fixture) -> str | None:
    host = fixture.create_host("laptop", "10.77.0.2")
    host.run_ip("address add 2001:db8:2::f/64 dev eth0 nodad")
    for index in range(1 if IS_CONTROL else 8):
        for prefix in ("2001:db8:1:", "2001:db8:2:"):
            host.run_ip(f"address add {prefix}:{index + 1}/64 dev eth0 nodad preferred_lft 0")
    addresses = fixture.start_device("laptop", namespace=host).get_status()["addresses"]
    return None if "[2001:db8:2:0:0:0:0:f]:9000" in addresses else f"the published addresses are {addresses}"


run_case(find_violation)
