#!/usr/bin/env python3
"""Measures uploads from a laptop to a NAS beside plain TCP on the same shaped link. Prints JSON lines.

Run it as root from the project's root, after ./hometree has built. See docs/performance.md for the results.
"""

import argparse
import contextlib
import json
import os
import shutil
import struct
import sys
import threading
import time

sys.path.insert(0, "cases/support")
from household import wait_for_convergence  # noqa: E402
from network_support import Fixture, run_command  # noqa: E402

VOLUME = "/Devices/nas/store"
NAS_ADDRESS = "192.0.2.1"


def create_photo(size_bytes: int) -> bytes:
    """Returns a JPEG's header with the capture date 2019-07-14, followed by random bytes."""
    tiff = b"MM\0*" + struct.pack(">IHHHIII", 8, 1, 0x8769, 4, 1, 26, 0)
    tiff += struct.pack(">HHHIII", 1, 0x9003, 2, 20, 44, 0) + b"2019:07:14 12:00:00\0"
    header = b"\xff\xd8\xff\xe1" + struct.pack(">H", len(tiff) + 8) + b"Exif\0\0" + tiff + b"\xff\xda"
    return header + os.urandom(max(0, size_bytes - len(header)))


def measure_tcp(sender, receiver, paths) -> float:
    """Returns the seconds for which one connection carries the bytes of `paths`. Nothing is stored."""
    with receiver.namespace.create_socket() as listener, sender.namespace.create_socket() as client:
        listener.bind((NAS_ADDRESS, 0))
        listener.listen()

        def discard_bytes():
            buffer = bytearray(1 << 20)
            with listener.accept()[0] as connection:
                while connection.recv_into(buffer):
                    pass

        thread = threading.Thread(target=discard_bytes)
        thread.start()
        start = time.monotonic()
        client.connect(listener.getsockname())
        for path in paths:
            with open(path, "rb") as file:
                client.sendfile(file)
        client.close()
        thread.join()
        return time.monotonic() - start


def measure_seconds(action) -> float:
    start = time.monotonic()
    action()
    return round(time.monotonic() - start, 3)


def put_by_webdav(device, name: str, content: bytes) -> None:
    with contextlib.closing(device.open_api_connection()) as connection:
        connection.request("PUT", f"/dav{VOLUME}/{name}", content, {"Authorization": f"Bearer {device.api['token']}"})
        if (status := connection.getresponse().status) != 201:
            raise RuntimeError(f"PUT {name} got {status}")


def measure_listing_delay(laptop, devices, name: str) -> float:
    """Returns the seconds from the start of a small photo's upload until all `devices` list it by its date."""
    start = time.monotonic()
    put_by_webdav(laptop, name, create_photo(20_000))
    for device in devices:
        while device.send_request("GET", "stat", path=f"/Photos 2019/{name}")[0] != 200:
            if time.monotonic() - start > 60:
                raise RuntimeError(f"{device.name} does not list {name}")
            time.sleep(0.005)
    return round(time.monotonic() - start, 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbit", type=int, default=1000)
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("workloads", nargs="*", default=["1x2000000000", "500x4000000"], help="COUNTxBYTES")
    arguments = parser.parse_args()
    with Fixture() as fixture:
        nas = fixture.start_device("nas", namespace=fixture.create_host("nas", NAS_ADDRESS))
        laptop = fixture.start_device("laptop", nas, namespace=fixture.create_host("laptop", "192.0.2.2"))
        desktop = fixture.start_device("desktop", nas, namespace=fixture.create_host("desktop", "192.0.2.3"))
        shaper = f"tc qdisc replace dev eth0 root tbf rate {arguments.mbit}mbit burst 256k latency 20ms"
        run_command(*laptop.command_prefix, *shaper.split())
        store, source = fixture.root / "store", fixture.root / "source"
        store.mkdir()
        nas.run_cli("volume", "add", store, "--name", "store", "--managed")
        nas.call_api("PUT", "folders", {"rule": "kind:photo taken:2019"}, path="/Photos 2019")
        wait_for_convergence(nas, laptop, desktop)
        delays = [measure_listing_delay(laptop, [laptop, nas, desktop], f"{index}.jpg") for index in range(30)]
        print(json.dumps({"listed_first_s": delays[0], "listed_median_s": sorted(delays)[15], "max_s": max(delays)}))
        for workload in arguments.workloads:
            count, size_bytes = map(int, workload.split("x"))
            for run in range(arguments.runs):
                source.mkdir()
                paths = [source / f"{index}.jpg" for index in range(count)]
                for index, path in enumerate(paths):
                    # Sizes differ, as those of real files do.
                    path.write_bytes(create_photo(size_bytes + run * count + index))
                os.sync()
                target = f"{workload}-{run}"
                tcp_s = measure_tcp(laptop, nas, paths)
                put_s = measure_seconds(lambda: laptop.run_cli("put", source, f"{VOLUME}/{target}"))
                repeat_s = measure_seconds(lambda: laptop.run_cli("put", source, f"{VOLUME}/{target}"))
                run_command("diff", "-r", source, store / target / "source")
                result = {"files": workload, "tcp_s": round(tcp_s, 3), "put_s": put_s, "repeat_s": repeat_s}
                print(json.dumps({**result, "share": round(tcp_s / put_s, 3)}), flush=True)
                shutil.rmtree(source)
                shutil.rmtree(store / target)


main()
