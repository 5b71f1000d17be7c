"""Helpers shared by the replication and folder cases."""

import contextlib
import os
import socket
import subprocess
import json
import sys
import tempfile
import threading
import time
from pathlib import Path

from household import Device, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv


def list_entries(device, route="list", **query):
    entries = []
    while True:
        page = device.call_api("GET", route, limit=10_000, **query)
        entries += page["entries"]
        if not page["next_cursor"]:
            return entries
        query["cursor"] = page["next_cursor"]


def list_names(device, path):
    """Returns the sorted entry names of path, or None if the listing returns 404."""
    if device.send_request("GET", "list", path=path, limit=1)[0] == 404:
        return None
    return sorted(entry["name"] for entry in list_entries(device, path=path))


def create_volume(device, directory, names):
    """Creates one file with distinct content per name in directory, adds it as a volume, and returns the IDs by
    name.
    """
    directory.mkdir()
    for name in names:
        (directory / name).write_text(name)
    device.add_volume(directory)
    return {
        entry["name"]: entry["id"] for entry in list_entries(device, path=f"/Devices/{device.name}/{directory.name}")
    }


def link_files(device, folder_path, *file_ids):
    device.call_api("POST", "folders/link", {"folder": folder_path, "ids": list(file_ids)})


def write_random_notes(device, file_ids, note_length):
    for start in range(0, len(file_ids), 500):
        device.call_api(
            "POST",
            "edits",
            {
                "edits": [
                    {"id": file_id, "set": {"note": os.urandom(note_length // 2).hex()}}
                    for file_id in file_ids[start:start + 500]
                ]
            },
        )


@contextlib.contextmanager
def pause_sync(device, *peers):
    """Pauses the sync of device for the block, then resumes it and waits until it has converged with peers."""
    device.call_api("POST", "sync/pause")
    yield
    device.call_api("POST", "sync/resume")
    wait_for_convergence(device, *peers)


def count_log_lines(device, text):
    return device.log_path.read_text(errors="replace").count(text)


def wait_for_checkpoint(device, checkpoint_count=1):
    if not wait_until(lambda: count_log_lines(device, "wrote a checkpoint") >= checkpoint_count, 120):
        raise RuntimeError(f"{device.name} did not write checkpoint {checkpoint_count} within 120 s")
    time.sleep(2)  # The same job then trims the log.


def write_until_log_is_trimmed(device, file_ids):
    """Writes a note of 1,000 characters per file, then enough superseded edits that device writes a checkpoint
    and trims its whole log.
    """
    checkpoint_count = count_log_lines(device, "wrote a checkpoint")
    write_random_notes(device, file_ids[:1] * 1500, 1000)
    write_random_notes(device, file_ids, 1000)
    for _ in range(9):
        device.call_api(
            "POST", "edits", {"edits": [{"id": file_ids[0], "set": {"rating": index % 5}} for index in range(10_000)]}
        )
    wait_for_checkpoint(device, checkpoint_count + 1)


def flip_bit_in_checkpoint(device):
    """Flips the middle bit of the largest table file, which holds only the checkpoint after
    write_until_log_is_trimmed.
    """
    table_path = max((device.home / "store").glob("*.sst"), key=lambda path: path.stat().st_size)
    flip_bit(table_path, table_path.stat().st_size // 2)


def stop_process(device):
    device.process.terminate()
    device.process.wait()


def fill_disk(mount_point):
    """Appends to one file until even a small write fails, as a runaway log does."""
    with open(mount_point / "filler", "ab", buffering=0) as filler:
        for chunk_size in (1 << 20, 4096):
            with contextlib.suppress(OSError):
                while True:
                    filler.write(bytes(chunk_size))
            os.fsync(filler.fileno())


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def has_equal_digests(*devices):
    statuses = [device.call_api("GET", "status") for device in devices]
    return all(
        status["state"] == "ready" and status["tree_digest"] == statuses[0]["tree_digest"] for status in statuses
    )


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


class RateLimitingProxy:
    """Forwards TCP connections to target_port at bytes_per_second in each direction; None is unlimited. Each
    read is delayed by delay_s.
    """

    def __init__(self, target_port):
        self.target_port, self.bytes_per_second, self.delay_s, self.forwarded_byte_count = target_port, None, 0, 0
        self.accepts_connections = True
        self.server = socket.create_server(("127.0.0.1", 0))
        self.port = self.server.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.server.accept()[0]
            if not self.accepts_connections:
                client.close()
                continue
            try:
                upstream = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, upstream), (upstream, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(source, destination), daemon=True).start()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv((self.bytes_per_second or 1 << 22) // 16):
                if rate := self.bytes_per_second:
                    time.sleep(len(data) / rate + self.delay_s)
                destination.sendall(data)
                self.forwarded_byte_count += len(data)
        for endpoint in (source, destination):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)


class ProxiedDevice(Device):
    """A device that advertises the address of its RateLimitingProxy."""

    def __init__(self, root, name, heap_size):
        super().__init__(root, name, heap_size)
        self.proxy = RateLimitingProxy(find_free_port())

    def start_process(self):
        api_path = self.home / "api.json"
        api_path.unlink(missing_ok=True)
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [
                    "./hometree",
                    "serve",
                    "--home",
                    self.home,
                    "--listen",
                    f"127.0.0.1:{self.proxy.target_port}",
                    "--advertise",
                    f"127.0.0.1:{self.proxy.port}",
                    "--no-discovery",
                ],
                env=self.environment,
                stdout=log,
                stderr=log,
            )
        wait_until(lambda: api_path.exists() or self.process.poll() is not None)
        self.api = json.loads(api_path.read_text())


@contextlib.contextmanager
def start_proxied_household(*names, heap_size="512m"):
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        devices = [ProxiedDevice(Path(directory), name, heap_size) for name in names]
        for device in devices:
            stack.callback(device.kill_process)
            command = ["init"] if device is devices[0] else ["join", devices[0].call_api("POST", "invitations")["code"]]
            device.run_cli(*command, "--name", device.name)
            device.start_process()
        wait_for_convergence(*devices)
        yield Path(directory), *devices


@contextlib.contextmanager
def inject_fsync_fault(device, action):
    """Applies the strace action, such as "error=EIO", to each fsync of the current write-ahead log of device
    during the block.
    """
    log_path = max((device.home / "store").glob("*.log"))
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-p",
            str(device.process.pid),
            "-P",
            log_path.resolve(),
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            f"inject=fsync,fdatasync:{action}",
        ],
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        assert "attached" in (line := tracer.stderr.readline()), f"strace did not attach: {line}"
        time.sleep(0.3)
        yield
    finally:
        tracer.terminate()
        tracer.communicate()
