"""Devices with fixed peer ports, clean shutdown, backup and restore, for the operator's cases."""

import contextlib
import fcntl
import json
import shutil
import socket
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from household import Device, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
PEER_PORTS = range(9500, 9600)


def reserve_port():
    """Returns a free port and the locked file that reserves it against concurrent cases."""
    for port in PEER_PORTS:
        lock_file = open(Path(tempfile.gettempdir(), f"hometree-case-port-{port}.lock"), "w")
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind(("127.0.0.1", port))
            return port, lock_file
        except OSError:
            lock_file.close()
    raise RuntimeError(f"no free port in {PEER_PORTS}")


class OperatedDevice(Device):
    def __init__(self, root, name, heap_size="384m", launcher="./hometree"):
        super().__init__(root, name, heap_size)
        self.environment["HOMETREE_JAVA_OPTS"] += f" -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={root}"
        self.launcher = launcher
        self.port, self.port_lock = reserve_port()

    def run_cli(self, *arguments, check=True, timeout_s=180):
        result = subprocess.run(
            [self.launcher, *map(str, arguments), "--home", self.home],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"{self.name}: {arguments} exited with {result.returncode}: {result.stderr.strip()}")
        return result

    def start_process(self):
        api_path = self.home / "api.json"
        api_path.unlink(missing_ok=True)
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [self.launcher, "serve", "--home", self.home, "--listen", f"127.0.0.1:{self.port}", "--no-discovery"],
                env=self.environment,
                stdout=log,
                stderr=log,
            )
        wait_until(lambda: api_path.exists() or self.process.poll() is not None)
        if not api_path.exists():
            raise RuntimeError(
                f"{self.name}: serve exited with {self.process.poll()}: {self.log_path.read_text().splitlines()[-1]}"
            )
        self.api = json.loads(api_path.read_text())

    def stop_process(self):
        self.process.terminate()
        self.process.wait()

    def get_status(self):
        return self.call_api("GET", "status")

    def wait_until_ready(self, timeout_s=60):
        if not wait_until(lambda: self.get_status()["state"] == "ready", timeout_s):
            raise RuntimeError(f"{self.name} is not ready after {timeout_s} s")

    def find_entry(self, path):
        """Returns the response of stat, or None for 404."""
        status, content = self.send_request("GET", "stat", path=path)
        if status not in (200, 404):
            raise RuntimeError(f"{self.name}: stat {path} returned {status}: {content[:300]}")
        return json.loads(content) if status == 200 else None

    def get_note(self, path):
        entry = self.find_entry(path)
        return entry and entry["attributes"].get("note")

    def list_entries(self, route="list", **query):
        entries = []
        while True:
            page = self.call_api("GET", route, limit=1000, **query)
            entries += page["entries"]
            if not page["next_cursor"]:
                return entries
            query["cursor"] = page["next_cursor"]

    def list_names(self, path):
        return [entry["name"] for entry in self.list_entries(path=path)]

    def back_up_state(self, backup_directory):
        """Follows docs/operations.md: stops the device, copies its state directory, and starts it again."""
        self.stop_process()
        shutil.copytree(self.home, backup_directory)
        self.start_process()
        self.wait_until_ready()

    def restore_state(self, backup_directory):
        """Replaces the state directory of the stopped device."""
        shutil.rmtree(self.home)
        shutil.copytree(backup_directory, self.home)


class Household(contextlib.ExitStack):
    """A temporary directory and the devices in it. Exiting kills their processes."""

    def __enter__(self):
        super().__enter__()
        self.root = Path(self.enter_context(tempfile.TemporaryDirectory()))
        return self

    def add_device(self, directory_name, inviter=None, device_name=None, **options):
        device = OperatedDevice(self.root, directory_name, **options)
        self.callback(device.port_lock.close)
        self.callback(device.kill_process)
        command = ["join", inviter.call_api("POST", "invitations")["code"]] if inviter else ["init"]
        device.run_cli(*command, "--name", device_name or directory_name)
        device.start_process()
        device.wait_until_ready()
        return device

    def add_devices(self, *names, **options):
        first = self.add_device(names[0], **options)
        devices = [first, *(self.add_device(name, first, **options) for name in names[1:])]
        wait_for_convergence(*devices)
        return devices

    def create_files(self, directory_name, file_count):
        directory = self.root / directory_name
        directory.mkdir(parents=True)
        for index in range(file_count):
            (directory / f"file-{index}.txt").write_text(f"content {index} of {directory_name}\n")
        return directory


def run_case(find_violation):
    """Exits 1 for a violation, 0 for none, and 2 if the case itself fails."""
    try:
        violation = find_violation()
    except Exception as error:
        traceback.print_exc()
        print(f"the case failed: {error}")
        sys.exit(2)
    print(violation or "no violation")
    sys.exit(1 if violation else 0)
