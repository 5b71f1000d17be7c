"""A home router with a chosen subnet or UPnP dialect, and a managed volume with a backup."""

import contextlib
import http.server
import os
import re
import socket
import subprocess
import threading
from pathlib import Path

from away_support import Internet, Site, create_namespace
from gateway_support import SSDP_GROUP, SSDP_PORT, UPNP_ACTIONS, Gateway
from household import wait_for_convergence
from network_support import Device, Fixture, run_command

IP_SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"
PPP_SERVICE = "urn:schemas-upnp-org:service:WANPPPConnection:1"
ENABLE_TIMEOUT_S = 90
MIN_BYTES_PER_CPU_SECOND = 20e6
MANAGED_URL = "/dav/Devices/nas/store"


class UpnpRouter(Gateway):
    """A UPnP gateway with one connection service for each item of `services`, a (type, is_connected) pair.

    As IGD:1 specifies, a disconnected service reports the address 0.0.0.0, and its mappings forward nothing.
    """

    def __init__(self, site: Site, services=((IP_SERVICE, True),), has_only_permanent_leases=False, chunk_bytes=0):
        self.services, self.has_only_permanent_leases = services, has_only_permanent_leases
        gateway = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_body(200, gateway.describe_services() if self.path == "/description" else UPNP_ACTIONS)

            def do_POST(self):
                request = self.rfile.read(int(self.headers["Content-Length"])).decode()
                self.send_body(*gateway.run_action(int(self.path.rsplit("/", 1)[1]), request))

            def send_body(self, status, body):
                header = f"HTTP/1.1 {status} Status\r\nContent-Type: text/xml\r\nConnection: close\r\n"
                if chunk_bytes and self.request_version == "HTTP/1.1":
                    chunks = [body[start:start + chunk_bytes] for start in range(0, len(body), chunk_bytes)]
                    body = "".join(f"{len(chunk):x}\r\n{chunk}\r\n" for chunk in [*chunks, ""])
                    header += "Transfer-Encoding: chunked\r\n"
                else:
                    header += f"Content-Length: {len(body)}\r\n"
                self.wfile.write(f"{header}\r\n{body}".encode())

        self.server = http.server.ThreadingHTTPServer((f"{site.subnet}.1", 0), Handler, bind_and_activate=False)
        self.server.socket.close()
        self.server.socket = site.fixture.enter_context(site.router.create_socket())
        self.server.socket.bind(self.server.server_address)
        self.server.server_activate()
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        site.fixture.callback(self.server.shutdown)
        super().__init__(site, (SSDP_GROUP, SSDP_PORT))
        membership = socket.inet_aton(SSDP_GROUP) + socket.inet_aton(f"{site.subnet}.1")
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)

    def describe_services(self):
        services = "".join(
            f"<service><serviceType>{service_type}</serviceType><controlURL>/control/{index}</controlURL>"
            "<SCPDURL>/actions</SCPDURL></service>"
            for index, (service_type, _) in enumerate(self.services)
        )
        return (
            '<?xml version="1.0"?><root xmlns="urn:schemas-upnp-org:device-1-0"><device>'
            "<deviceType>urn:schemas-upnp-org:device:InternetGatewayDevice:1</deviceType>"
            f"<serviceList>{services}</serviceList></device></root>"
        )

    def create_response(self, request, client_host):
        location = "http://%s:%d/description" % self.server.socket.getsockname()
        device_type = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
        return f"HTTP/1.1 200 OK\r\nST: {device_type}\r\nUSN: uuid:1\r\nLOCATION: {location}\r\n\r\n".encode()

    def run_action(self, service_index, request):
        service_type, is_connected = self.services[service_index]
        action, fields = re.search(r"<u:(\w+)", request)[1], dict(re.findall(r"<New(\w+)>([^<]*)<", request))
        envelope = '<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>'
        if action == "AddPortMapping" and self.has_only_permanent_leases and int(fields["LeaseDuration"]):
            return 500, envelope % (
                "<s:Fault><faultcode>s:Client</faultcode><faultstring>UPnPError</faultstring><detail>"
                '<UPnPError xmlns="urn:schemas-upnp-org:control-1-0"><errorCode>725</errorCode>'
                "<errorDescription>OnlyPermanentLeasesSupported</errorDescription></UPnPError></detail></s:Fault>"
            )
        if action in ("AddPortMapping", "DeletePortMapping") and is_connected:
            key = fields["Protocol"].lower(), int(fields["ExternalPort"])
            self.mappings.pop(key, None)
            if action == "AddPortMapping":
                self.mappings[key] = fields["InternalClient"], int(fields["InternalPort"])
            self.install_mappings()
        results = {
            "GetExternalIPAddress": ("ExternalIPAddress", self.reported_host if is_connected else "0.0.0.0"),
            "GetStatusInfo": ("ConnectionStatus", "Connected" if is_connected else "Disconnected"),
        }
        arguments = "<New{0}>{1}</New{0}>".format(*results[action]) if action in results else ""
        return 200, envelope % f'<u:{action}Response xmlns:u="{service_type}">{arguments}</u:{action}Response>'


def enable_remote(device: Device, *options: str) -> tuple[int | None, str]:
    """Returns the exit status of `remote enable`, or None after ENABLE_TIMEOUT_S, and its output."""
    command = [*device.command_prefix, "./hometree", "remote", "enable", *options, "--home", device.home]
    try:
        result = subprocess.run(
            command, env=device.environment, capture_output=True, text=True, timeout=ENABLE_TIMEOUT_S
        )
    except subprocess.TimeoutExpired:
        return None, f"no result within {ENABLE_TIMEOUT_S} s"
    return result.returncode, (result.stdout + result.stderr).strip()


def join_from_hotel(internet: Internet, inviter: Device) -> bool:
    host = create_namespace(internet.fixture)
    internet.hotel.attach_host(host)
    laptop = internet.fixture.create_device("laptop", namespace=host)
    code = inviter.run_cli("invite").stdout.strip()
    return laptop.run_cli("join", code, "--name", "laptop", check=False).returncode == 0


def find_mapping_violation(internet: Internet, nas: Device) -> str | None:
    status, output = enable_remote(nas)
    if status != 0:
        return f"expected a mapped port; got exit status {status}: {output}"
    if not join_from_hotel(internet, nas):
        return f"expected a join from away after {output!r}; it failed"
    return None


def start_backup(fixture: Fixture, create_files, has_separate_host: bool = False, waits: bool = True) -> Device:
    """Backs up the volume /Devices/nas/docs, which `create_files(root)` fills, and returns the backup's host."""
    nas = fixture.start_device("nas")
    host = fixture.start_device("desktop", nas) if has_separate_host else nas
    source, vault = fixture.root / "docs", fixture.root / "vault"
    source.mkdir()
    vault.mkdir()
    create_files(source)
    nas.add_volume(source)
    host.call_api("POST", "volumes", {"path": str(vault), "name": "vault", "managed": True})
    host.rescan_volumes()
    wait_for_convergence(nas, host)
    host.run_cli("backup", "add", "/Devices/nas/docs", "--to", f"/Devices/{host.name}/vault")
    if waits:
        host.run_cli("backup", "wait")
    return host


def start_managed_volume(fixture: Fixture) -> tuple[Device, Path]:
    """Returns a device and the root of its managed volume, which is MANAGED_URL in WebDAV."""
    nas, root = fixture.start_device("nas"), fixture.root / "store"
    root.mkdir()
    nas.call_api("POST", "volumes", {"path": str(root), "name": "store", "managed": True})
    nas.rescan_volumes()
    return nas, root


def send_webdav(device: Device, method: str, name: str, body: bytes = b"", headers: dict | None = None) -> int:
    """Returns the status of a request for `name`, which is percent-encoded and relative to MANAGED_URL."""
    with contextlib.closing(device.open_api_connection()) as connection:
        authorization = {"Authorization": f"Bearer {device.api['token']}"}
        connection.request(method, f"{MANAGED_URL}/{name}", body, {**authorization, **(headers or {})})
        response = connection.getresponse()
        response.read()
        return response.status


def extract_restore_archive(fixture: Fixture, device: Device) -> Path:
    """Downloads the ZIP file of the page's Restore button, and returns the directory into which unzip extracted it."""
    status, archive = device.send_request("GET", "backups/archive", path="/Devices/nas/docs")
    if status != 200:
        raise RuntimeError(f"the archive request returned {status}: {archive[:300]}")
    (fixture.root / "docs.zip").write_bytes(archive)
    output_directory = fixture.root / "extracted"
    environment = {**os.environ, "LC_ALL": "C.UTF-8"}
    run_command("unzip", "-q", fixture.root / "docs.zip", "-d", output_directory, env=environment, umask=0o022)
    return output_directory


def read_usage(process_id: int) -> tuple[int, float]:
    """Returns the bytes read or written and the processor seconds, whose ratio is independent of the load."""
    counters = dict(line.split(": ") for line in Path(f"/proc/{process_id}/io").read_text().splitlines())
    user_ticks = int(Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11])
    return max(int(counters["rchar"]), int(counters["wchar"])), user_ticks / os.sysconf("SC_CLK_TCK")
