"""After `remote enable --phones`, the page reaches the device under its public name (docs/guides/away.md#phones).

Trigger: the router maps the LAN listener to another external port than the requested one, as NAT-PMP, PCP and UPnP
allow, and as it must when a second device of the household has mapped 7443. `remote status` prints that port, but the
phone is given NAME:7443, at which this device does not answer. `--control` lets the router grant the requested port.

Cause (confirmed in the code): MemberDirectory.listReachableMembers builds the public URLs from the listener's own
port. PortMapping.Status.phonePort is only displayed.
"""

import contextlib
import http.client
import json
import ssl
import urllib.parse

import gateway_support
from away_support import Internet, create_namespace
from household import wait_until
from network_support import IS_CONTROL, Fixture, NetworkNamespace, run_case
from reports_support import enable_remote

PUBLIC_NAME, LAN_PORT = "home.example.org", 7443


def list_member_urls(namespace: NetworkNamespace, host: str, port: int, token: str) -> list[str] | None:
    """Returns None if the connection fails."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with namespace.create_socket() as client, contextlib.suppress(OSError):
        client.settimeout(20)
        client.connect((host, port))
        with contextlib.closing(http.client.HTTPConnection(PUBLIC_NAME, port)) as connection:
            connection.sock = context.wrap_socket(client, server_hostname=PUBLIC_NAME)
            connection.request("GET", "/v1/lan/members", headers={"Authorization": f"Bearer {token}"})
            return [url for member in json.load(connection.getresponse())["members"] for url in member["urls"]]
    return None


def find_violation(fixture: Fixture) -> str | None:
    if IS_CONTROL:
        gateway_support.EXTERNAL_PORT_OFFSET = 0
    internet = Internet(fixture)
    gateway_support.Gateway(internet.home)
    nas = internet.home.start_device("nas")
    nas.run_cli("lan", "enable", "--name", "nas.lan", "--name", PUBLIC_NAME, "--new-authority")
    token = nas.call_api("POST", "lan/clients", {"name": "phone"})["token"]
    status, output = enable_remote(nas, "--phones")
    if status != 0:
        return f"expected a mapped port; got exit status {status}: {output}" if IS_CONTROL else None
    phone = create_namespace(fixture)
    internet.hotel.attach_host(phone)

    def list_public_urls() -> list[str]:
        return [url for url in list_member_urls(nas.namespace, "127.0.0.1", LAN_PORT, token) if PUBLIC_NAME in url]

    def is_reachable() -> bool:
        ports = [urllib.parse.urlsplit(url).port for url in list_public_urls()]
        return any(list_member_urls(phone, internet.home.public_host, port, token) for port in ports)

    if wait_until(is_reachable, 60):
        return None
    return f"expected a URL that answers from away after {output!r}; got {list_public_urls()}"


run_case(find_violation)
