"""`remote enable` maps a port by UPnP and by PCP, renews it, and `disable` removes it (docs/guides/away.md).

A PCP renewal had a new nonce, so the router refused it. `--control` uses NAT-PMP on both routers.
"""

import concurrent.futures
import json
import time

from away_support import Internet, Site
from gateway_support import LEASE_S, Gateway, PcpGateway, UpnpGateway
from network_support import IS_CONTROL, Device, Fixture, run_case


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)

    def check_mapping(device: Device, gateway: Gateway) -> str | None:
        result = device.run_cli("remote", "enable", "--json", check=False)
        if result.returncode:
            return f"{device.name}: {result.stderr}"
        address = json.loads(result.stdout)["address"]
        for _ in range(10 * LEASE_S * 2):
            if (state := device.call_api("GET", "remote"))["address"] != address:
                return f"{device.name} has lost the address {address}: {state}"
            time.sleep(0.1)
        host, port = address.split(":")
        with internet.namespace.create_socket() as connection:
            connection.settimeout(5)
            if connection.connect_ex((host, int(port))):
                return f"{device.name} accepts no connection at {address}; the mappings are {gateway.mappings}"
        device.run_cli("remote", "disable")
        return f"the router of {device.name} keeps {gateway.mappings}" if gateway.mappings else None

    def start_site(site: Site, name: str, gateway_class: type[Gateway]) -> tuple[Device, Gateway]:
        return site.start_device(name), (Gateway if IS_CONTROL else gateway_class)(site)

    sites = [start_site(internet.home, "upnp", UpnpGateway), start_site(internet.hotel, "pcp", PcpGateway)]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        return "; ".join(filter(None, executor.map(lambda site: check_mapping(*site), sites))) or None


run_case(find_violation)
