#!/usr/bin/env python3
"""Measures a laptop that is away, behind real NAT and a delayed link, beside plain TCP on that link. Prints JSON lines.

Run it as root from the project's root, after ./hometree has built. The delay needs Debian's vde-switch and
vde-wirefilter. See docs/performance.md for the results.
"""

import argparse
import concurrent.futures
import json
import os
import random
import signal
import socket
import statistics
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, "cases/support")

import away_support  # noqa: E402
from away_support import PUBLIC_HOST, Internet, Relay, Site, require_condition, share_file  # noqa: E402
from household import wait_for_convergence  # noqa: E402
from network_support import Device, Fixture, NetworkNamespace, run_command  # noqa: E402


def start_helper(fixture: Fixture, namespace: NetworkNamespace, *command: object) -> None:
    arguments = [*namespace.command_prefix, *map(str, command)]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    fixture.callback(process.wait)
    fixture.callback(process.send_signal, signal.SIGKILL)


def delay_hotel(internet: Internet, round_trip_ms: int, loss_percent: float) -> None:
    """Routes the hotel's packets through two TAP devices and a wirefilter."""
    fixture, namespace = internet.fixture, internet.namespace
    namespace.run_ip(
        *(f"tuntap add dev {name} mode tap" for name in ("inner", "outer")),
        "link add delayed type bridge",
        "link set hotel master delayed",
        "link set inner master delayed txqueuelen 10000 up",
        "link set outer master public txqueuelen 10000 up",
        "link set delayed up",
    )
    directory = fixture.root / "switch"
    start_helper(fixture, namespace, "vde_switch", "--hub", "--tap", "inner", "--sock", directory)
    require_condition("the switch runs", (directory / "ctl").exists)
    options = ["-d", round_trip_ms / 2, "-l", loss_percent]
    start_helper(fixture, namespace, "wirefilter", "-v", f"{directory}:tap://outer", *options)


def add_link_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--round-trip-ms", type=int, default=100)
    parser.add_argument("--loss-percent", type=float, default=0)
    parser.add_argument("--mbit", type=int, default=20, help="the hotel's rate in each direction")


def shape_hotel(internet: Internet, arguments: argparse.Namespace) -> None:
    delay_hotel(internet, arguments.round_trip_ms, arguments.loss_percent)
    internet.hotel.limit_uplink(arguments.mbit)
    shaper = f"tc qdisc add dev hotel root tbf rate {arguments.mbit}mbit burst 64k latency 50ms"
    run_command(*internet.namespace.command_prefix, *shaper.split())


def measure_tcp(internet: Internet, site: Site, byte_count: int, is_upload: bool) -> float:
    """Returns the seconds in which a host of `site` connects to the public host and sends or receives the bytes."""
    host = away_support.create_namespace(internet.fixture)
    site.attach_host(host)

    def transfer(end: socket.socket, is_sender: bool) -> None:
        with end:
            if is_sender:
                end.sendall(bytes(byte_count))
            else:
                while end.recv(1 << 20):
                    pass

    with internet.namespace.create_socket() as listener, concurrent.futures.ThreadPoolExecutor(1) as executor:
        listener.bind((PUBLIC_HOST, 0))
        listener.listen()
        server = executor.submit(lambda: transfer(listener.accept()[0], not is_upload))
        client, start_time = host.create_socket(), time.monotonic()
        client.connect(listener.getsockname())
        transfer(client, is_upload)
        server.result()
        return time.monotonic() - start_time


def time_read(reader: Device, path: str) -> float:
    start_time = time.monotonic()
    status, content = reader.send_request("GET", "content", path=path)
    if status != 200:
        raise RuntimeError(f"cannot read {path}: {content[:300]}")
    return round(time.monotonic() - start_time, 3)


def measure_reads(internet: Internet, owner: Device, laptop: Device, megabytes: int) -> dict:
    volume = internet.fixture.root / f"small-{owner.name}"
    volume.mkdir()
    for index in range(21):
        (volume / str(index)).write_bytes(os.urandom(1000))
    owner.add_volume(volume)
    path, _ = share_file(internet.fixture.root, owner, megabytes << 20, laptop)
    small_s = [time_read(laptop, f"/Devices/{owner.name}/{volume.name}/{index}") for index in range(21)]
    return {
        "route": away_support.get_route(laptop, owner),
        "first_small_read_s": small_s[0],
        "later_small_read_median_s": statistics.median(small_s[1:]),
        "later_small_read_max_s": max(small_s[1:]),
        "large_read_s": time_read(laptop, path),
        "tcp_s": round(measure_tcp(internet, internet.hotel, megabytes << 20, is_upload=False), 3),
    }


def measure_small_files(internet: Internet, owner: Device, laptop: Device, file_count: int) -> dict:
    """Copies files of 0.5 to 20 KB with `get`, while the owner's edits are timed, and then with rsync's daemon."""
    root = internet.fixture.root
    for index in range(file_count):
        (directory := root / "documents" / str(index // 200)).mkdir(parents=True, exist_ok=True)
        (directory / str(index)).write_bytes(os.urandom(int(500 * 40 ** random.random())))
    owner.add_volume(root / "documents")
    require_condition("the scan has ended", lambda: not owner.get_status()["scanning"])
    wait_for_convergence(owner, laptop)
    edit_delays_s, start_time = [], time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        copying = executor.submit(laptop.run_cli, "get", f"/Devices/{owner.name}/documents", root / "copy")
        while not concurrent.futures.wait([copying], 0.5).done:
            folder, edit_time = f"/edit{len(edit_delays_s)}", time.monotonic()
            owner.call_api("PUT", "folders", {"rule": ""}, path=folder)
            require_condition("the edit arrives", lambda: laptop.send_request("GET", "stat", path=folder)[0] == 200)
            edit_delays_s.append(time.monotonic() - edit_time)
        copying.result()
    get_s = time.monotonic() - start_time
    run_command("diff", "-r", "-x", ".hometree", root / "documents", root / "copy")
    (root / "rsyncd.conf").write_text(f"use chroot = no\nuid = 0\n[documents]\npath = {root / 'documents'}\n")
    daemon = ["rsync", "--daemon", "--no-detach", f"--config={root / 'rsyncd.conf'}", f"--address={PUBLIC_HOST}"]
    start_helper(internet.fixture, internet.namespace, *daemon)
    time.sleep(1)
    start_time = time.monotonic()
    run_command(*laptop.command_prefix, "rsync", "-a", f"rsync://{PUBLIC_HOST}/documents/", root / "rsync")
    return {
        "get_s": round(get_s, 1),
        "rsync_s": round(time.monotonic() - start_time, 1),
        "edit_median_s": round(statistics.median(edit_delays_s), 2),
        "edit_max_s": round(max(edit_delays_s), 2),
    }


def create_files(volume: Path, file_count: int) -> None:
    for index in range(file_count):
        if index % 200 == 0:
            (directory := volume / f"album {index // 200}").mkdir(parents=True)
        (directory / (os.urandom(6).hex() if index % 5 == 0 else f"IMG_{index}.txt")).touch()


def measure_backlog(internet: Internet, nas: Device, laptop: Device, name: str, file_count: int) -> dict:
    def count_sent_bytes() -> int:
        return sum(peer["bytes_sent"] for peer in laptop.get_status()["peers"])

    laptop.call_api("POST", "sync/pause")
    volume = internet.fixture.root / name
    create_files(volume, file_count)
    laptop.add_volume(volume)
    require_condition("the scan has ended", lambda: not laptop.get_status()["scanning"])
    expected_count, start_bytes = laptop.get_status()["file_count"], count_sent_bytes()
    start_time = time.monotonic()
    laptop.call_api("POST", "sync/resume")
    require_condition("the laptop is connected", laptop.list_connected_peers)
    link_s = time.monotonic() - start_time
    require_condition("the NAS lists all", lambda: nas.get_status()["file_count"] == expected_count)
    duration_s, byte_count = time.monotonic() - start_time, count_sent_bytes() - start_bytes
    return {
        "link_s": round(link_s, 3),
        "backlog_s": round(duration_s, 3),
        "bytes": byte_count,
        "tcp_s": round(measure_tcp(internet, internet.hotel, byte_count, is_upload=True), 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("route", choices=["relay", "port"])
    add_link_options(parser)
    parser.add_argument("--megabytes", type=int, default=40, help="the size of the large file; 0 omits the reads")
    parser.add_argument("--small-files", type=int, default=0, help="the number of files to copy beside rsync")
    parser.add_argument("--files", type=int, default=300_000, help="the new files of each backlog")
    parser.add_argument("--rounds", type=int, default=3, help="the number of backlogs")
    arguments = parser.parse_args()
    with Fixture() as fixture:
        internet = Internet(fixture)
        shape_hotel(internet, arguments)
        nas = internet.home.start_device("nas", heap_size="1g")
        desktop = internet.home.start_device("desktop", nas, heap_size="1g")
        if arguments.route == "relay":
            away_support.add_relays([Relay(internet, 443)], nas, desktop)
        else:
            internet.home.set_rules(forwarded_host="192.168.10.2")
            nas.run_cli("device", "address", "add", "nas", f"{internet.home.public_host}:{away_support.PEER_PORT}")
        laptop = internet.hotel.start_device("laptop", nas, heap_size="1g")
        if arguments.small_files:
            print(json.dumps(measure_small_files(internet, nas, laptop, arguments.small_files)), flush=True)
        for owner in (nas, desktop) if arguments.megabytes else ():
            print(json.dumps(measure_reads(internet, owner, laptop, arguments.megabytes)), flush=True)
        for index in range(arguments.rounds):
            print(json.dumps(measure_backlog(internet, nas, laptop, f"backlog{index}", arguments.files)), flush=True)
            wait_for_convergence(nas, desktop, laptop)


if __name__ == "__main__":
    main()
