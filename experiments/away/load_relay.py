#!/usr/bin/env python3
"""Measures one relay on two cores: memory per idle device, registrations after a restart, and throughput.

It speaks the protocol itself, in a network namespace of its own. Run it as root from the project's root, after
./hometree has built. `--syncthing PROGRAM` also measures the throughput of that strelaysrv. Prints JSON lines.
"""

import argparse
import concurrent.futures
import contextlib
import hashlib
import hmac
import json
import multiprocessing
import os
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

ADDRESS = ("127.0.0.1", 443)
HOUSEHOLD_SIZE = 14
WORKER_COUNT = 3
STREAM_COUNT = 4
TRANSFER_S = 5
SocketPair = tuple[socket.socket, socket.socket]


def create_context(directory: Path, index: int) -> ssl.SSLContext:
    path = directory / f"device{index}.pem"
    if not path.exists():
        command = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=device -keyout {path} -out {path}"
        subprocess.run(command.split(), check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(path)
    return context


def receive_exactly(connection: socket.socket, byte_count: int) -> bytes:
    content = b""
    while len(content) < byte_count:
        if not (part := connection.recv(byte_count - len(content))):
            raise ConnectionError("the relay has closed the connection")
        content += part
    return content


def receive_frame(control: socket.socket, frame_type: int) -> bytes:
    while (frame := receive_exactly(control, *struct.unpack("!I", receive_exactly(control, 4))))[0] != frame_type:
        pass
    return frame[1:]


def register_device(context: ssl.SSLContext, household: int) -> tuple[socket.socket, bytes, bytes]:
    """Returns the control connection, the handle and the secret."""
    connection = socket.create_connection(ADDRESS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    control = context.wrap_socket(connection)
    control.sendall(struct.pack("!IBB", 18, 0, 1) + household.to_bytes(16, "big"))
    grant = receive_frame(control, 1)
    return control, grant[:8], grant[8:]


def open_stream(caller: tuple, callee: tuple, sequence: int) -> SocketPair:
    signed = callee[1] + struct.pack("!Q", sequence)
    first, second = socket.create_connection(ADDRESS), socket.create_connection(ADDRESS)
    first.sendall(b"\xa1" + caller[1] + signed + hmac.digest(caller[2], signed, "sha256")[:16])
    second.sendall(b"\xa2" + receive_frame(callee[0], 4)[16:])
    return first, second


def hold_registrations(directory: Path, households: range, barrier: multiprocessing.Barrier) -> None:
    """Registers as a device does, its call to itself included, and stays until the second wait at `barrier`."""
    contexts, controls, ping_time = [create_context(directory, index) for index in range(HOUSEHOLD_SIZE)], [], 0.0
    for household in households:
        for context in contexts:
            device = register_device(context, household)
            first, second = open_stream(device, device, 1)
            with first, second:
                second.sendall(b"\0")
                receive_exactly(first, 1)
            controls.append(device[0])
        if time.monotonic() > ping_time:
            ping_time = time.monotonic() + 25
            for control in controls:
                control.sendall(struct.pack("!IB", 1, 5))
    barrier.wait()
    barrier.wait()


def read_usage(process: subprocess.Popen) -> tuple[float, int]:
    """Returns the CPU seconds and the resident bytes."""
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) * os.sysconf("SC_PAGESIZE")


def read_heap_bytes(process: subprocess.Popen) -> int:
    command = [f"{os.environ['JAVA_HOME']}/bin/jcmd", str(process.pid), "GC.class_histogram"]
    return int(subprocess.run(command, check=True, capture_output=True, text=True).stdout.split()[-1])


def start_relay(command: list, directory: Path) -> subprocess.Popen:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    process = subprocess.Popen(["taskset", "-c", cores, *command], cwd=directory, stderr=subprocess.DEVNULL)
    for _ in range(600):
        with socket.socket() as probe:
            if probe.connect_ex(ADDRESS) == 0:
                return process
        time.sleep(0.1)
    raise RuntimeError(f"{command} did not start")


def measure_registrations(relay: subprocess.Popen, directory: Path, household_count: int) -> dict:
    barrier = multiprocessing.Barrier(WORKER_COUNT + 1)
    workers = [
        multiprocessing.Process(
            target=hold_registrations, args=(directory, range(index, household_count, WORKER_COUNT), barrier)
        )
        for index in range(WORKER_COUNT)
    ]
    start_heap_bytes, (start_cpu_s, start_bytes) = read_heap_bytes(relay), read_usage(relay)
    start_time, device_count = time.monotonic(), household_count * HOUSEHOLD_SIZE
    for worker in workers:
        worker.start()
    barrier.wait(600)
    duration_s, (cpu_s, resident_bytes) = time.monotonic() - start_time, read_usage(relay)
    heap_bytes = read_heap_bytes(relay)
    barrier.wait()
    for worker in workers:
        worker.join()
    return {
        "devices": device_count,
        "seconds": round(duration_s, 1),
        "cpu_ms_per_device": round(1000 * (cpu_s - start_cpu_s) / device_count, 2),
        "heap_bytes_per_device": (heap_bytes - start_heap_bytes) // device_count,
        "resident_bytes_per_device": (resident_bytes - start_bytes) // device_count,
    }


def measure_throughput(name: str, relay: subprocess.Popen, open_pair: Callable[[int], SocketPair]) -> None:
    def send_bytes(sender: socket.socket) -> None:
        block, deadline = bytes(1 << 20), time.monotonic() + TRANSFER_S + 0.2
        sender.settimeout(0.2)
        with sender:
            while time.monotonic() < deadline:
                with contextlib.suppress(OSError):
                    sender.send(block)

    def count_bytes(receiver: socket.socket) -> int:
        buffer, byte_count, deadline = bytearray(1 << 20), 0, time.monotonic() + TRANSFER_S
        with receiver:
            while time.monotonic() < deadline:
                byte_count += receiver.recv_into(buffer)
        return byte_count

    for round_index in range(4):
        pairs = [open_pair(round_index * STREAM_COUNT + index + 1) for index in range(STREAM_COUNT)]
        start_cpu_s, _ = read_usage(relay)
        with concurrent.futures.ThreadPoolExecutor(2 * STREAM_COUNT) as executor:
            executor.map(send_bytes, [pair[0] for pair in pairs])
            megabytes = sum(executor.map(count_bytes, [pair[1] for pair in pairs])) / 1e6
        result = {
            "relay": name,
            "mb_per_s": round(megabytes / TRANSFER_S),
            "mb_per_cpu_s": round(megabytes / (read_usage(relay)[0] - start_cpu_s)),
        }
        print(json.dumps(result), flush=True)


def measure_syncthing(program: str, directory: Path) -> None:
    def exchange(connection: socket.socket, message_type: int | None, field: bytes = b"") -> bytes:
        if message_type is not None:
            body = struct.pack("!I", len(field)) + field if field else b""
            connection.sendall(struct.pack("!III", 0x9E79BC40, message_type, len(body)) + body)
        return receive_exactly(connection, struct.unpack("!III", receive_exactly(connection, 12))[2])

    def open_pair(_: int) -> SocketPair:
        with contexts[1].wrap_socket(socket.create_connection(ADDRESS)) as caller:
            invitations = exchange(caller, 5, callee_id), exchange(callee, None)
        pair = socket.create_connection(ADDRESS), socket.create_connection(ADDRESS)
        for end, invitation in zip(pair, invitations):
            exchange(end, 3, invitation[40:72])
        return pair

    options = ["-listen=%s:%d" % ADDRESS, "-pools=", "-status-srv=", "-nat=false"]
    relay = start_relay([program, *options], directory)
    try:
        contexts = [create_context(directory, index) for index in range(2)]
        for context in contexts:
            context.set_alpn_protocols(["bep-relay"])
        certificate = (directory / "device0.pem").read_text().partition("END PRIVATE KEY-----")[2].strip()
        callee_id = hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate)).digest()
        callee = contexts[0].wrap_socket(socket.create_connection(ADDRESS))
        exchange(callee, 2)
        measure_throughput("syncthing", relay, open_pair)
    finally:
        relay.kill()
        relay.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--households", type=int, default=1400, help=f"each has {HOUSEHOLD_SIZE} devices")
    parser.add_argument("--syncthing", metavar="PROGRAM")
    arguments = parser.parse_args()
    os.environ.setdefault("HOMETREE_JAVA_OPTS", "-Xmx512m")
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        contexts = [create_context(directory, index) for index in range(HOUSEHOLD_SIZE)]
        (directory / "relay/tokens").mkdir(parents=True)
        for household in range(arguments.households):
            (directory / "relay/tokens" / hashlib.sha256(household.to_bytes(16, "big")).hexdigest()[:32]).touch()
        options = ["--home", name, "--listen", "%s:%d" % ADDRESS, "--household-mbit", "1000000"]
        relay = start_relay([Path("hometree").resolve(), "relay", "serve", *options], directory)
        try:
            print(json.dumps(measure_registrations(relay, directory, arguments.households)), flush=True)
            caller, callee = (register_device(context, 0) for context in contexts[:2])
            measure_throughput("hometree", relay, lambda sequence: open_stream(caller, callee, sequence))
        finally:
            relay.kill()
            relay.wait()
        if arguments.syncthing:
            measure_syncthing(arguments.syncthing, directory)


if "HOMETREE_IN_NAMESPACE" not in os.environ:
    os.environ["HOMETREE_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *sys.orig_argv])
main()
