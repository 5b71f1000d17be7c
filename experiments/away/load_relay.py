#!/usr/bin/env python3
"""Measures one relay on two cores: memory per idle device, registrations after a restart, and throughput.

All devices of a wave connect at once, with a device's timeouts and backoff, while one stream is pinged. A wave must fit
the relay's limit of open files, so several waves stand for more devices. The script speaks the protocol itself, in a
network namespace of its own. Run it as root from the project's root, after ./hometree has built. `--syncthing PROGRAM`
also measures that strelaysrv. Prints JSON lines.
"""

import argparse
import concurrent.futures
import contextlib
import hashlib
import heapq
import hmac
import itertools
import json
import multiprocessing
import os
import random
import select
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Generator
from pathlib import Path

ADDRESS = ("127.0.0.1", 443)
HOUSEHOLD_SIZE = 14
WORKER_COUNT = 6
STREAM_COUNT = 4
TRANSFER_S = 5
TIMEOUT_S = 10
SYNCTHING_MAGIC = 0x9E79BC40
# Yields a socket and the events to wait for, or None and the seconds to sleep.
Task = Generator[tuple[socket.socket | None, float], None, None]
SocketPair = tuple[socket.socket, socket.socket]


def create_context(directory: Path, index: int) -> ssl.SSLContext:
    path = directory / f"device{index}.pem"
    if not path.exists():
        command = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=device -keyout {path} -out {path}"
        subprocess.run(command.split(), check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(path)
    context.set_alpn_protocols(["bep-relay"])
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


def retry_operation(control: ssl.SSLSocket, operation: Callable[[], object]) -> Task:
    while True:
        try:
            return operation()
        except ssl.SSLWantReadError:
            yield control, select.EPOLLIN
        except ssl.SSLWantWriteError:
            yield control, select.EPOLLOUT


def join_relay(context: ssl.SSLContext, household: int, is_syncthing: bool, controls: list) -> Task:
    """Registers as a device does after it has lost its registration."""
    request = struct.pack("!IBB", 18, 0, 1) + household.to_bytes(16, "big")
    request = struct.pack("!III", SYNCTHING_MAGIC, 2, 0) if is_syncthing else request
    for attempt_index in itertools.count():
        connection, start_time = socket.socket(), time.monotonic()
        try:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.bind((f"127.1.{household // 250}.{household % 250 + 1}", 0))
            connection.connect_ex(ADDRESS)
            yield connection, select.EPOLLOUT
            connection = context.wrap_socket(connection, do_handshake_on_connect=False)
            yield from retry_operation(connection, connection.do_handshake)
            connection.send(request)
            answer = yield from retry_operation(connection, connection.recv)
            if answer[12:16] == bytes(4) if is_syncthing else answer[4:5] == b"\1":
                controls.append(connection)
                return
        except OSError:
            pass
        connection.close()
        delay_s = min(0.5 * 2 ** (attempt_index + 1), 20)
        yield None, random.uniform(delay_s / 2, delay_s) - (time.monotonic() - start_time)


def run_tasks(tasks: list[Task]) -> None:
    """Runs `tasks` to their ends. A wait for a socket raises TimeoutError in its task after TIMEOUT_S."""
    pollers = {select.EPOLLIN: select.epoll(), select.EPOLLOUT: select.epoll()}
    waiting, timers, sequence = {}, [], itertools.count()

    def advance_task(task: Task, has_timed_out: bool = False) -> None:
        with contextlib.suppress(StopIteration):
            connection, argument = task.throw(TimeoutError()) if has_timed_out else next(task)
            wait_id = next(sequence)
            key = connection.fileno() if connection else -wait_id - 1
            if connection:
                pollers[argument].register(key, argument)
            waiting[key] = (task, wait_id, argument)
            heapq.heappush(timers, (time.monotonic() + (TIMEOUT_S if connection else argument), wait_id, key))

    def resume_task(key: int, has_timed_out: bool) -> None:
        task, _, argument = waiting.pop(key)
        if key >= 0:
            pollers[argument].unregister(key)
        advance_task(task, has_timed_out and key >= 0)

    for task in tasks:
        advance_task(task)
    while waiting:
        # A real device answers the relay at once, whatever the others are doing.
        events = pollers[select.EPOLLIN].poll(0, 16) or pollers[select.EPOLLOUT].poll(0, 16)
        for descriptor, _ in events or pollers[select.EPOLLIN].poll(0.005, 16):
            resume_task(descriptor, False)
        while timers and timers[0][0] < time.monotonic():
            _, wait_id, key = heapq.heappop(timers)
            if waiting.get(key, (None, None))[1] == wait_id:
                resume_task(key, True)
                break


def hold_registrations(
    directory: Path, households: range, is_syncthing: bool, barrier: multiprocessing.Barrier
) -> None:
    """Registers between the first and the second wait at `barrier`, and stays until the third."""

    def get_key_index(household: int, index: int) -> int:
        return household * HOUSEHOLD_SIZE + index if is_syncthing else index  # That relay has no households.

    devices = [
        (household, get_key_index(household, index)) for household in households for index in range(HOUSEHOLD_SIZE)
    ]
    random.shuffle(devices)
    contexts, controls = {key: create_context(directory, key) for key in {key for _, key in devices}}, []
    barrier.wait()
    run_tasks([join_relay(contexts[key], household, is_syncthing, controls) for household, key in devices])
    barrier.wait()
    barrier.wait()


def read_usage(process: subprocess.Popen) -> tuple[float, int]:
    """Returns the CPU seconds and the resident bytes."""
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) * os.sysconf("SC_PAGESIZE")


def start_relay(command: list, directory: Path) -> subprocess.Popen:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    process = subprocess.Popen(["taskset", "-c", cores, *command], cwd=directory, stderr=subprocess.DEVNULL)
    for _ in range(600):
        with socket.socket() as probe:
            if probe.connect_ex(ADDRESS) == 0:
                return process
        time.sleep(0.1)
    raise RuntimeError(f"{command} did not start")


def ping_stream(stream: SocketPair, is_done: Callable[[], bool]) -> list[float]:
    """A wave must end within the 60 s for which the relay keeps a silent device."""
    delays_s = []
    while not is_done():
        start_time = time.monotonic()
        stream[0].sendall(b"\0")
        receive_exactly(stream[1], 1)
        delays_s.append(time.monotonic() - start_time)
        time.sleep(0.01)
    return sorted(delays_s)


def measure_wave(name: str, relay: subprocess.Popen, directory: Path, household_count: int, stream: SocketPair) -> dict:
    barrier = multiprocessing.Barrier(WORKER_COUNT + 1)
    shares = [range(index + 1, household_count + 1, WORKER_COUNT) for index in range(WORKER_COUNT)]
    workers = [
        multiprocessing.Process(
            target=hold_registrations, args=(directory, share, name == "syncthing", barrier), daemon=True
        )
        for share in shares
    ]
    for worker in workers:
        worker.start()
    barrier.wait()
    start_time, (start_cpu_s, start_bytes) = time.monotonic(), read_usage(relay)
    delays_s = ping_stream(stream, lambda: barrier.n_waiting == WORKER_COUNT)
    duration_s, (cpu_s, resident_bytes) = time.monotonic() - start_time, read_usage(relay)
    barrier.wait()
    barrier.wait()
    for worker in workers:
        worker.join()
    device_count = household_count * HOUSEHOLD_SIZE
    return {
        "relay": name,
        "devices": device_count,
        "seconds": round(duration_s, 1),
        "cpu_s": round(cpu_s - start_cpu_s, 1),
        "resident_mb": round(resident_bytes / 1e6),
        "added_bytes_per_device": (resident_bytes - start_bytes) // device_count,
        "ping_p99_ms": round(1000 * delays_s[len(delays_s) * 99 // 100]),
        "ping_max_ms": round(1000 * delays_s[-1]),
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


def measure_syncthing(program: str, directory: Path, household_count: int) -> None:
    def exchange(connection: socket.socket, message_type: int | None, field: bytes = b"") -> bytes:
        if message_type is not None:
            body = struct.pack("!I", len(field)) + field if field else b""
            connection.sendall(struct.pack("!III", SYNCTHING_MAGIC, message_type, len(body)) + body)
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
        certificate = (directory / "device0.pem").read_text().partition("END PRIVATE KEY-----")[2].strip()
        callee_id = hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate)).digest()
        callee = contexts[0].wrap_socket(socket.create_connection(ADDRESS))
        exchange(callee, 2)
        measure_throughput("syncthing", relay, open_pair)
        if household_count:
            print(json.dumps(measure_wave("syncthing", relay, directory, household_count, open_pair(0))), flush=True)
    finally:
        relay.kill()
        relay.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--households", type=int, default=1400, help=f"each has {HOUSEHOLD_SIZE} devices")
    parser.add_argument("--waves", type=int, default=5)
    parser.add_argument("--syncthing-households", type=int, default=0, help="each of their devices needs a key")
    parser.add_argument("--syncthing", metavar="PROGRAM")
    arguments = parser.parse_args()
    os.environ.setdefault("HOMETREE_JAVA_OPTS", f"-Xmx{12 * HOUSEHOLD_SIZE * (arguments.households + 80)}k")
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        contexts = [create_context(directory, index) for index in range(HOUSEHOLD_SIZE)]
        (directory / "relay/tokens").mkdir(parents=True)
        for household in range(arguments.households + 1):
            (directory / "relay/tokens" / hashlib.sha256(household.to_bytes(16, "big")).hexdigest()[:32]).touch()
        options = ["--home", name, "--listen", "%s:%d" % ADDRESS, "--household-mbit", "1000000"]
        relay = start_relay([Path("hometree").resolve(), "relay", "serve", *options], directory)
        try:
            for _ in range(arguments.waves):
                caller, callee = (register_device(context, 0) for context in contexts[:2])
                stream = open_stream(caller, callee, 1)
                print(json.dumps(measure_wave("hometree", relay, directory, arguments.households, stream)), flush=True)
                time.sleep(5)  # The relay ends the registrations.
            caller, callee = (register_device(context, 0) for context in contexts[:2])
            measure_throughput("hometree", relay, lambda sequence: open_stream(caller, callee, sequence))
        finally:
            relay.terminate()
            relay.wait()
        if arguments.syncthing:
            measure_syncthing(arguments.syncthing, directory, arguments.syncthing_households)


if "HOMETREE_IN_NAMESPACE" not in os.environ:
    os.environ["HOMETREE_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *sys.orig_argv])
main()
