"""Helpers for the cases on disks and annotations. PEER_PORT_RANGE=FIRST-LAST restricts the peer ports; by default the
kernel assigns them.
"""

import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import household
from household import wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
SETUP_FAILURE_STATUS = 2


def select_peer_port():
    if "PEER_PORT_RANGE" not in os.environ:
        return 0
    first_port, last_port = map(int, os.environ["PEER_PORT_RANGE"].split("-"))
    for port in random.SystemRandom().sample(range(first_port, last_port + 1), last_port + 1 - first_port):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port
    raise RuntimeError(f"no free port in PEER_PORT_RANGE={first_port}-{last_port}")


class Device(household.Device):
    peer_port = None

    def start_process(self):
        api_path = self.home / "api.json"
        api_path.unlink(missing_ok=True)
        self.peer_port = self.peer_port or select_peer_port()
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [
                    "./hometree",
                    "serve",
                    "--home",
                    self.home,
                    "--listen",
                    f"127.0.0.1:{self.peer_port}",
                    "--no-discovery",
                ],
                env=self.environment,
                stdout=log,
                stderr=log,
            )
        wait_until(lambda: api_path.exists() or self.process.poll() is not None)
        if not api_path.exists():
            raise RuntimeError(f"{self.name} did not start: {self.log_path.read_text()[-300:]}")
        self.api = json.loads(api_path.read_text())

    def stop_process(self):
        self.process.terminate()
        self.process.wait()

    def find_entry(self, path):
        status, content = self.send_request("GET", "stat", path=path)
        return json.loads(content) if status == 200 else None

    def get_id(self, path):
        return self.stat_path(path)["id"]

    def get_note(self, path):
        return self.stat_path(path)["attributes"].get("note")

    def list_entries(self, path):
        return self.call_api("GET", "list", path=path, limit=10000)["entries"]

    def list_names(self, path):
        return sorted(entry["name"] for entry in self.list_entries(path))

    def search_paths(self, rule):
        return sorted(entry["path"] for entry in self.call_api("GET", "search", rule=rule, limit=10000)["entries"])

    def list_missing(self):
        return self.call_api("GET", "missing", limit=10000)["entries"]

    def create_album(self, album_path, *entry_paths):
        self.call_api("PUT", "folders", {"rule": ""}, path=album_path)
        if entry_paths:
            self.call_api(
                "POST", "folders/link", {"folder": album_path, "ids": [self.get_id(path) for path in entry_paths]}
            )

    def wait_for_comparison(self):
        """Rescans and waits until the device has hashed and matched its files."""
        for _ in range(2):
            self.rescan_volumes()
            wait_until(lambda: not self.call_api("GET", "status")["comparing"])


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


def restart_without_capabilities(device, root):
    device.stop_process()
    launcher = root / "hometree"
    launcher.write_text(f"#!/bin/sh\nexec setpriv --bounding-set=-all --inh-caps=-all '{os.getcwd()}/hometree' \"$@\"")
    launcher.chmod(0o755)
    with contextlib.chdir(root):
        device.start_process()


def write_file(path, size=None, mtime=None):
    """Writes `size` random bytes to `path`, creating its parent directories."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(os.urandom(size or random.randint(1000, 60000)))
    if mtime is not None:
        os.utime(path, (mtime, mtime))


def move_across_volumes(source, destination):
    """Does what mv(1) does between two file systems."""
    destination.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy2(source, destination)
    source.unlink()


def run_case(find_violation):
    """As household.run_case, but a failure of the setup exits with SETUP_FAILURE_STATUS instead of 1."""
    try:
        household.run_case(find_violation)
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(SETUP_FAILURE_STATUS)


def enter_mount_namespace():
    """Executes this script again in a private mount namespace, whose mounts end with its processes."""
    if "--in-namespace" not in sys.argv:
        user_options = ["--map-root-user"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", "--mount", *user_options, sys.executable, *sys.argv, "--in-namespace"])


@contextlib.contextmanager
def mount_file_system(mount_point, *arguments):
    mount_point.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", *arguments, mount_point], check=True)
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


def create_drive(mount_point):
    """Returns a context manager for a new, empty file system at `mount_point`."""
    return mount_file_system(mount_point, "-t", "tmpfs", "tmpfs")


def attach_drive(drive, mount_point, is_read_only=False):
    """Returns a context manager that mounts the result of create_drive at `mount_point` too."""
    subprocess.run(["mount", "-o", "remount,bind," + ("ro" if is_read_only else "rw"), drive], check=True)
    return mount_file_system(mount_point, "--bind", drive)
