#!/usr/bin/env python3
"""Measures the backlog of measure.py with Syncthing and its relay, on the same links. Prints JSON lines.

The NAS's folder is send-only, so only the index travels. Both programs run only inside the network namespaces.
"""

import argparse
import contextlib
import http.client
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path
from xml.etree import ElementTree

sys.path.insert(0, "cases/support")

from away_support import PUBLIC_HOST, Internet, Site, create_namespace  # noqa: E402
from household import wait_until  # noqa: E402
from measure import add_link_options, create_files, measure_tcp, shape_hotel, start_helper  # noqa: E402
from network_support import Fixture, run_command  # noqa: E402

API_PORT = 8384
TIMEOUT_S = 900
DISABLED_OPTIONS = "globalAnnounceEnabled localAnnounceEnabled natEnabled crashReportingEnabled startBrowser"


class Syncthing:
    def __init__(self, program: str, site: Site, home: Path, listen_address: str) -> None:
        self.host = create_namespace(site.fixture)
        site.attach_host(self.host)
        run_command(*self.host.command_prefix, program, "generate", "--home", home, "--no-default-folder")
        config = ElementTree.parse(home / "config.xml")
        options = dict.fromkeys(DISABLED_OPTIONS.split(), "false")
        options |= {"listenAddress": listen_address, "urAccepted": "-1", "stunKeepaliveStartS": "0"}
        for name, value in options.items():
            config.find(f"options/{name}").text = value
        config.find("gui/address").text = f"127.0.0.1:{API_PORT}"
        config.write(home / "config.xml")
        self.id, self.api_key = config.find("device").get("id"), config.find("gui/apikey").text
        # STMONITORED omits the supervising process.
        command = ["env", "STMONITORED=1", program, "serve", "--home", home, "--no-upgrade", "--no-restart"]
        start_helper(site.fixture, self.host, *command)
        wait_until(self.is_running)

    def is_running(self) -> bool:
        with contextlib.suppress(OSError):
            return bool(self.call_api("GET", "system/ping"))
        return False

    def call_api(self, method: str, path: str, body: object = None) -> dict:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", API_PORT)) as connection:
            connection.sock = self.host.create_socket()
            connection.sock.connect(("127.0.0.1", API_PORT))
            connection.request(method, f"/rest/{path}", body and json.dumps(body), {"X-API-Key": self.api_key})
            text = connection.getresponse().read()
            return json.loads(text) if text.startswith(b"{") else {}

    def add_folder(self, name: str, path: Path, peer: "Syncthing") -> None:
        folder = {"id": name, "path": str(path), "type": "sendonly", "devices": [{"deviceID": peer.id}]}
        self.call_api("POST", "config/folders", folder | {"caseSensitiveFS": True, "fsWatcherEnabled": False})

    def wait_for_files(self, name: str, field: str, expected_count: int) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while self.call_api("GET", f"db/status?folder={name}").get(field) != expected_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{field} of {name} has not reached {expected_count}")
            time.sleep(0.5)


def start_relay(internet: Internet, program: str) -> str:
    """Returns its URL."""
    options = [f"-listen={PUBLIC_HOST}:443", "-pools=", "-status-srv=", "-nat=false", f"-keys={internet.fixture.root}"]
    command = [*internet.namespace.command_prefix, program, *options]
    relay = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    internet.fixture.callback(relay.kill)
    return next(match[0] for line in relay.stdout if (match := re.search(r"relay://\S+", line)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("syncthing", help="the program, in version 1.30")
    parser.add_argument("strelaysrv", help="the relay's program")
    add_link_options(parser)
    parser.add_argument("--files", type=int, default=300_000)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with Fixture() as fixture:
        internet = Internet(fixture)
        shape_hotel(internet, arguments)
        url, program = start_relay(internet, arguments.strelaysrv), os.path.abspath(arguments.syncthing)
        nas = Syncthing(program, internet.home, fixture.root / "nas", url)
        laptop = Syncthing(program, internet.hotel, fixture.root / "laptop", "tcp://127.0.0.1:22000")
        nas.call_api("POST", "config/devices", {"deviceID": laptop.id})
        laptop.call_api("POST", "config/devices", {"deviceID": nas.id, "addresses": [url], "paused": True})
        for name in map(str, range(arguments.rounds)):
            laptop.call_api("PATCH", f"config/devices/{nas.id}", {"paused": True})
            create_files(fixture.root / name, arguments.files)
            laptop.add_folder(name, fixture.root / name, nas)
            nas.add_folder(name, fixture.root / f"empty{name}", laptop)
            laptop.wait_for_files(name, "localFiles", arguments.files)
            start_bytes = laptop.call_api("GET", "system/connections")["total"]["outBytesTotal"]
            start_time = time.monotonic()
            laptop.call_api("PATCH", f"config/devices/{nas.id}", {"paused": False})
            wait_until(lambda: nas.call_api("GET", "system/connections")["connections"][laptop.id]["connected"], 120)
            link_s = time.monotonic() - start_time
            nas.wait_for_files(name, "globalFiles", arguments.files)
            result = {"link_s": round(link_s, 1), "backlog_s": round(time.monotonic() - start_time, 1)}
            result["bytes"] = laptop.call_api("GET", "system/connections")["total"]["outBytesTotal"] - start_bytes
            result["tcp_s"] = round(measure_tcp(internet, internet.hotel, result["bytes"], is_upload=True), 1)
            print(json.dumps(result), flush=True)


main()
