"""Networks behind real kernel NAT, and relays between them, in network namespaces without a route to the host.

    home 192.168.10.0/24 -- router 203.0.113.10 --+
                                                  +-- public 203.0.113.1, with the relays
    hotel 10.20.0.0/24 ---- router 203.0.113.20 --+
"""

import concurrent.futures
import contextlib
import hashlib
import json
import os
import subprocess
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path

from household import wait_for_convergence, wait_until
from network_support import Device, Fixture, NetworkNamespace, run_command

PUBLIC_HOST = "203.0.113.1"
MAX_FILLER_EDIT_COUNT = 5000
PEER_PORT = 9000


def create_namespace(fixture: Fixture) -> NetworkNamespace:
    return fixture.enter_context(contextlib.closing(NetworkNamespace()))


class Site:
    """A LAN behind a router that drops unsolicited packets. A symmetric NAT picks a random port per connection."""

    def __init__(self, internet: "Internet", name: str, subnet: str, public_host: str, is_symmetric: bool) -> None:
        self.fixture, self.subnet, self.is_symmetric = internet.fixture, subnet, is_symmetric
        self.router, self.host_count = create_namespace(self.fixture), 0
        internet.namespace.run_ip(
            f"link add name {name} type veth peer name wan netns {self.router.holder.pid}",
            f"link set dev {name} master public up",
        )
        self.router.run_ip(
            "link add lan type bridge mcast_snooping 0",
            f"address add {subnet}.1/24 dev lan",
            "link set lan up",
            "link set wan up",
        )
        run_command(*self.router.command_prefix, "sysctl", "-qw", "net.ipv4.ip_forward=1")
        self.set_public_host(public_host)
        self.set_rules()

    def set_public_host(self, host: str) -> None:
        self.public_host = host
        self.router.run_ip("address flush dev wan", f"address add {host}/24 dev wan", "route replace default dev wan")

    def set_rules(self, forwarded_host: str | None = None, filter_rule: str = "") -> None:
        """Forwards PEER_PORT to `forwarded_host`, and applies `filter_rule` to all routed packets first."""
        forwarding = f'iifname "wan" th dport {PEER_PORT} meta l4proto {{ tcp, udp }} dnat to {forwarded_host}'
        self.router.set_firewall(f"""table ip nat {{
            chain input {{ type filter hook input priority 0; iifname "wan" ct state new drop; }}
            chain forward {{
                type filter hook forward priority 0; policy drop;
                {filter_rule}
                ct state established,related accept; ct status dnat accept; iifname "lan" accept;
            }}
            chain prerouting {{ type nat hook prerouting priority -100; {forwarding if forwarded_host else ""}
            }}
            chain postrouting {{
                type nat hook postrouting priority 100;
                oifname "wan" masquerade {"random" if self.is_symmetric else ""}
            }}
        }}""")

    def attach_host(self, host: NetworkNamespace) -> None:
        """Moves `host` to this LAN, at the next address from .2 on."""
        self.host_count += 1
        if "eth0" in host.run_ip("link show"):
            host.run_ip("link delete eth0")
        self.router.run_ip(
            f"link add name port{self.host_count} type veth peer name eth0 netns {host.holder.pid}",
            f"link set dev port{self.host_count} master lan up",
        )
        host.run_ip(
            f"address add {self.subnet}.{self.host_count + 1}/24 dev eth0",
            "link set eth0 up",
            f"route add default via {self.subnet}.1",
        )

    def start_device(self, name: str, inviter: Device | None = None, **options: object) -> Device:
        host = create_namespace(self.fixture)
        self.attach_host(host)
        return self.fixture.start_device(name, inviter, namespace=host, **options)

    def limit_uplink(self, megabits_per_second: int) -> None:
        shaper = f"tc qdisc replace dev wan root tbf rate {megabits_per_second}mbit burst 64k latency 50ms"
        run_command(*self.router.command_prefix, *shaper.split())


class Relay(Device):
    """A `hometree relay serve` on the public network, with one household's `url`."""

    def __init__(self, internet: "Internet", port: int) -> None:
        super().__init__(internet.fixture.root, f"relay{port}", namespace=internet.namespace)
        internet.fixture.callback(self.kill_process)
        self.address = f"{PUBLIC_HOST}:{port}"
        self.url = self.run_cli("relay", "invite", "--address", self.address).stdout.strip()
        self.start_process()

    def start_process(self) -> None:
        with open(self.log_path, "wb") as log:
            self.process = subprocess.Popen(
                [*self.command_prefix, "./hometree", "relay", "serve", "--home", self.home, "--listen", self.address],
                env=self.environment,
                stdout=log,
                stderr=log,
            )
        if not wait_until(lambda: "is running" in self.log_path.read_text()):
            raise RuntimeError(f"{self.name} did not start: {self.log_path.read_text()[-500:]}")


class Internet:
    def __init__(self, fixture: Fixture, is_symmetric: bool = True) -> None:
        self.fixture, self.namespace = fixture, create_namespace(fixture)
        self.namespace.run_ip(
            "link add public type bridge", f"address add {PUBLIC_HOST}/24 dev public", "link set public up"
        )
        self.home = Site(self, "home", "192.168.10", "203.0.113.10", is_symmetric)
        self.hotel = Site(self, "hotel", "10.20.0", "203.0.113.20", is_symmetric)


def require_condition(description: str, predicate: Callable[[], object]) -> None:
    if not wait_until(predicate):
        raise RuntimeError(f"timed out waiting until {description}")


def add_relays(relays: list[Relay], *devices: Device) -> None:
    """Adds `relays` on the first of `devices`, and waits until each is registered with as many as it uses."""
    for relay in relays:
        devices[0].run_cli("relay", "add", relay.url)
    for device in devices:
        wait_for_registrations(device, min(len(relays), 2))


def wait_for_registrations(device: Device, expected_count: int) -> None:
    def count_registrations() -> int:
        return sum(relay["state"] == "registered" for relay in device.call_api("GET", "relays")["relays"])

    require_condition(f"{device.name} is registered", lambda: count_registrations() == expected_count)


def get_route(device: Device, peer: Device) -> str | None:
    return next(other["route"] for other in device.get_status()["peers"] if other["name"] == peer.name)


def share_file(root: Path, owner: Device, byte_count: int, *readers: Device) -> tuple[str, str]:
    """Adds a volume with one random file to `owner`. Returns its path in the tree and its SHA-256."""
    content = os.urandom(byte_count)
    digest = hashlib.sha256(content).hexdigest()
    volume = root / f"volume-{digest[:8]}"
    volume.mkdir()
    (volume / "data.bin").write_bytes(content)
    owner.add_volume(volume)
    wait_for_convergence(owner, *readers)
    return f"/Devices/{owner.name}/{volume.name}/data.bin", digest


def exhaust_preallocated_space(device: Device, path: str) -> None:
    """Edits until the store has used the blocks that it had allocated before the disk filled."""
    file_id = device.stat_path(path)["id"]
    for index in range(MAX_FILLER_EDIT_COUNT):
        edit = {"id": file_id, "set": {"note": str(index)}}
        if device.send_request("POST", "edits", {"edits": [edit]})[0] != 200:
            return
    raise RuntimeError(f"{device.name} has saved {MAX_FILLER_EDIT_COUNT} edits on a full disk")


def find_read_violation(
    reader: Device, file: tuple[str, str], inject_fault: Callable[[], None] | None = None, max_pause_s: float = 60
) -> str | None:
    """Reads a result of `share_file`, and calls `inject_fault` once 1 MiB has arrived."""
    path, expected_digest = file
    with contextlib.closing(reader.open_api_connection()) as connection:
        query = urllib.parse.urlencode({"path": path})
        connection.request("GET", f"/v1/content?{query}", headers={"Authorization": f"Bearer {reader.api['token']}"})
        response = connection.getresponse()
        if response.status != 200:
            return f"{reader.name} cannot read {path}: {json.loads(response.read())['detail']}"
        digest, byte_count, longest_pause_s, previous_time = hashlib.sha256(), 0, 0.0, time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            fault = None
            while chunk := response.read1(1 << 16):
                digest.update(chunk)
                byte_count += len(chunk)
                longest_pause_s = max(longest_pause_s, time.monotonic() - previous_time)
                previous_time = time.monotonic()
                if inject_fault and not fault and byte_count >= 1 << 20:
                    fault = executor.submit(inject_fault)
            if fault:
                fault.result()
    print(f"{reader.name} read {byte_count} bytes, with a longest pause of {longest_pause_s:.2f} s")
    if digest.hexdigest() != expected_digest:
        return f"{reader.name} received {byte_count} bytes of {path}, which are not the file"
    if longest_pause_s > max_pause_s:
        return f"the read of {path} paused for {longest_pause_s:.1f} s; expected at most {max_pause_s} s"
    return None
