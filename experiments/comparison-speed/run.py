#!/usr/bin/env python3
"""Times the comparison of copies among real files, beside plain reading and hashing of the same files.

Run it from the root of the checkout to measure. The files are created once in DIRECTORY and reused.
With --phone, a client follows the event stream and requests deltas as an open page does.
"""

import argparse
import concurrent.futures
import io
import json
import os
import random
import subprocess
import sys
import threading
import time
import urllib.request
import zlib
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "cases/support"))
from household import Device, start_household, wait_until  # noqa: E402

FILES_PER_DIRECTORY = 200
EXTENSIONS = ("txt", "pdf", "c", "mp3")


def create_directory(root: Path, number: int, directory_count: int) -> None:
    """A tenth of the directories mirror another, and a twentieth of the other files are scattered copies."""
    generator = random.Random(number)
    (root / str(number)).mkdir(parents=True)
    for index in range(FILES_PER_DIRECTORY):
        key = (number - (number % 10 == 9)) * FILES_PER_DIRECTORY + index
        if generator.random() < 0.05:
            key = generator.randrange(directory_count * FILES_PER_DIRECTORY)
        source = random.Random(key)
        path = root / f"{number}/{source.getrandbits(40):x}.{source.choice(EXTENSIONS)}"
        path.write_bytes(source.randbytes(source.randrange(100, 4000)))
        os.utime(path, (0, source.randrange(1_200_000_000, 1_700_000_000)))


def iterate_files(root: Path) -> Iterator[str]:
    return (entry.path for directory in root.iterdir() if directory.name.isdigit() for entry in os.scandir(directory))


def evict_files(root: Path) -> None:
    for path in iterate_files(root):
        descriptor = os.open(path, os.O_RDONLY)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(descriptor)


def read_cpu_seconds(device: Device) -> float:
    return sum(map(int, Path(f"/proc/{device.process.pid}/stat").read_text().split()[13:15])) / 100


def read_string(stream: io.BytesIO) -> str:
    return stream.read(stream.read(1)[0]).decode()


class Phone:
    def __init__(self, device: Device) -> None:
        self.device, self.digests, self.vector = device, {}, None
        self.byte_count = self.sync_count = 0
        self.is_outdated = threading.Event()

    def sync_tree(self) -> None:
        parts = [f"{key} {digest}{' 0' * (':' in key)}" for key, digest in self.digests.items()]
        body = {"vectors": [self.vector] if self.vector else [], "parts": [*parts, "accepts-patches 1"]}
        _, content = self.device.send_request("POST", "offline/delta", body)
        self.byte_count += len(content)
        self.sync_count += 1
        frames = io.BytesIO(zlib.decompress(content))
        while length := frames.read(4):
            frame = io.BytesIO(frames.read(int.from_bytes(length)))
            key, digest = read_string(frame), read_string(frame)
            if key == "header":
                self.vector = json.load(frame)["vector"]
            elif digest:
                self.digests[key] = digest.split()[0]

    def follow_events(self) -> None:
        headers = {"Authorization": f"Bearer {self.device.api['token']}"}
        request = urllib.request.Request(f"{self.device.api['url']}/v1/events", None, headers)
        for line in urllib.request.urlopen(request):
            if line.startswith(b"data"):
                self.is_outdated.set()

    def follow_changes(self) -> None:
        while self.is_outdated.wait():
            self.is_outdated.clear()
            self.sync_tree()


def measure_comparison(arguments: argparse.Namespace, file_count: int) -> None:
    with start_household("nas", heap_size="1g") as (_, nas):
        for index in range(arguments.rules):
            nas.call_api("PUT", "folders", {"rule": f"name:*{index:02x}*"}, path=f"/rule {index}")
        nas.call_api("POST", "volumes", {"path": str(arguments.directory), "name": "files"})
        wait_until(lambda: (status := nas.call_api("GET", "status"))["file_count"] > 0 and not status["scanning"], 3600)
        start_s, start_cpu_s, phone = time.monotonic(), read_cpu_seconds(nas), Phone(nas)
        if arguments.phone:
            phone.sync_tree()
            print(f"first sync: {phone.byte_count / 1e6:.2f} MB")
            phone.byte_count = phone.sync_count = 0
            for target in (phone.follow_events, phone.follow_changes):
                threading.Thread(target=target, daemon=True).start()
        while nas.call_api("GET", "status")["comparing"] and time.monotonic() - start_s < arguments.timeout:
            if arguments.changes:
                (arguments.directory / "changing.txt").write_bytes(os.urandom(random.randrange(100, 4000)))
            time.sleep(1)
        print(f"comparison: {time.monotonic() - start_s:.1f} s, {read_cpu_seconds(nas) - start_cpu_s:.1f} CPU-seconds")
        (arguments.directory / "changing.txt").unlink(missing_ok=True)
        time.sleep(8)
        print(f"phone: {phone.sync_count} syncs, {phone.byte_count / 1e6:.2f} MB")
        report = nas.call_api("GET", "duplicates", limit=1)
        print(f"of {file_count} files:", {key: value for key, value in report.items() if isinstance(value, int)})
        start_cpu_s = read_cpu_seconds(nas)
        time.sleep(arguments.idle)
        print(f"idle: {read_cpu_seconds(nas) - start_cpu_s:.2f} CPU-seconds in {arguments.idle} s")


def measure_limit(arguments: argparse.Namespace) -> None:
    paths = "\0".join(iterate_files(arguments.directory)).encode()
    start_s, start_times = time.monotonic(), os.times()
    output = subprocess.run(["xargs", "-0", "sha256sum"], input=paths, stdout=subprocess.PIPE, check=True).stdout
    cpu_s = sum(os.times()[2:4]) - sum(start_times[2:4])
    print(f"sha256sum: {time.monotonic() - start_s:.1f} s, {cpu_s:.1f} CPU-seconds")
    sizes_by_digest = {}
    for line in output.splitlines():
        sizes_by_digest.setdefault(line[:64], []).append(line[66:])
    groups = [paths for paths in sizes_by_digest.values() if len(paths) > 1]
    print(f"expected: {len(groups)} groups, "
          f"{sum(os.path.getsize(paths[0]) * (len(paths) - 1) for paths in groups)} redundant bytes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--files", type=int, default=200_000)
    parser.add_argument("--rules", type=int, default=0)
    parser.add_argument("--timeout", type=int, default=1800, help="seconds for the comparison")
    parser.add_argument("--idle", type=int, default=0, help="seconds to measure afterwards")
    parser.add_argument("--cold", action="store_true", help="evict the files' pages first")
    parser.add_argument("--changes", action="store_true", help="save a file every second")
    parser.add_argument("--phone", action="store_true")
    parser.add_argument("--limit", action="store_true", help="run sha256sum instead of a device")
    arguments = parser.parse_args()
    count = arguments.files // FILES_PER_DIRECTORY
    if not arguments.directory.exists():
        with concurrent.futures.ProcessPoolExecutor(max(2, len(os.sched_getaffinity(0)) // 4)) as pool:
            list(pool.map(create_directory, [arguments.directory] * count, range(count), [count] * count, chunksize=20))
        subprocess.run(["sync", "-f", arguments.directory], check=True)
    subprocess.run(["rm", "-rf", arguments.directory / ".hometree"], check=True)
    if arguments.cold:
        evict_files(arguments.directory)
    if arguments.limit:
        measure_limit(arguments)
    else:
        measure_comparison(arguments, sum(1 for _ in iterate_files(arguments.directory)))


if __name__ == "__main__":
    main()
