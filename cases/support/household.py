"""Starts real devices for the failing cases beside this file. Run each case from the project's root; it exits 0 once
fixed.
"""

import contextlib
import http.client
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.parse
from pathlib import Path


def wait_until(predicate, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


class Device:
    def __init__(self, root, name, heap_size):
        self.name, self.home, self.process = name, root / f"{name}-home", None
        self.log_path = root / f"{name}.log"
        self.environment = {
            **os.environ,
            "HOMETREE_JAVA_OPTS": f"-Xmx{heap_size}",
            "XDG_STATE_HOME": str(root / "state"),
        }

    def run_cli(self, *arguments, check=True):
        return subprocess.run(
            ["./hometree", *arguments, "--home", self.home],
            env=self.environment,
            capture_output=True,
            text=True,
            check=check,
        )

    def start_process(self, *options):
        api_path = self.home / "api.json"
        api_path.unlink(missing_ok=True)
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                ["./hometree", "serve", "--home", self.home, "--listen", "127.0.0.1:0", "--no-discovery", *options],
                env=self.environment,
                stdout=log,
                stderr=log,
            )
        wait_until(lambda: api_path.exists() or self.process.poll() is not None)
        self.api = json.loads(api_path.read_text())

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def send_request(self, method, route, body=None, timeout_s=120, **query):
        with contextlib.closing(
            http.client.HTTPConnection(urllib.parse.urlsplit(self.api["url"]).netloc, timeout=timeout_s)
        ) as connection:
            connection.request(
                method,
                f"/v1/{route}?{urllib.parse.urlencode(query, quote_via=urllib.parse.quote)}",
                body and json.dumps(body),
                {"Authorization": f"Bearer {self.api['token']}"},
            )
            response = connection.getresponse()
            self.session_token = response.getheader("Hometree-Session")
            return response.status, response.read()

    def call_api(self, method, route, body=None, **query):
        status, content = self.send_request(method, route, body, **query)
        if status != 200:
            raise RuntimeError(f"{self.name}: {method} {route} returned {status}: {content[:300]}")
        return json.loads(content)

    def add_volume(self, path):
        path.mkdir(exist_ok=True)
        self.call_api("POST", "volumes", {"path": str(path), "name": path.name})
        self.rescan_volumes()

    def rescan_volumes(self):
        self.call_api("POST", "volumes/rescan")

    def stat_path(self, path):
        return self.call_api("GET", "stat", path=path)

    def edit_entry(self, path, **edit):
        self.call_api("POST", "edits", {"edits": [{"id": self.stat_path(path)["id"], **edit}]})


def wait_for_convergence(*devices):
    def is_converged():
        statuses = [device.call_api("GET", "status") for device in devices]
        return (
            all(
                status["state"] == "ready" and status["tree_digest"] == statuses[0]["tree_digest"]
                for status in statuses
            )
            and len({device.session_token for device in devices}) == 1
        )

    if not wait_until(is_converged):
        raise RuntimeError(f"{[device.name for device in devices]} did not converge within 60 s")


@contextlib.contextmanager
def start_household(*names, heap_size="512m"):
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        devices = [Device(Path(directory), name, heap_size) for name in names]
        for device in devices:
            stack.callback(device.kill_process)
            command = ["init"] if device is devices[0] else ["join", devices[0].call_api("POST", "invitations")["code"]]
            device.run_cli(*command, "--name", device.name)
            device.start_process()
        wait_for_convergence(*devices)
        yield Path(directory), *devices


def run_case(find_violation):
    violation = find_violation()
    print(violation or "no violation")
    sys.exit(1 if violation else 0)
