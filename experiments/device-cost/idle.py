"""Measures the threads, memory, wake-ups and CPU time of idle devices with default settings, by thread name.

Usage: idle.py DIRECTORY LAUNCHER... [--devices N] [--absent N] [--rounds N] [--settle-seconds N] [--seconds N]

Each LAUNCHER is a command prefix, such as "env HOMETREE_JAVA_OPTS=-Xmx256m ./hometree". It gets a new household in
a private network namespace, in which discovery is on. Linux only.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

FILE_COUNT = 200
CONFIGURE_NETWORK = """
ip link set lo up
ip link add eth0 type veth peer name switch
ip address add 192.0.2.2/24 dev eth0
ip link set eth0 up
ip link set switch up
ip route add default dev eth0
exec "$@"
"""


def read_threads(process_id: int) -> dict[int, tuple[str, int, int]]:
    """Returns the name, CPU nanoseconds and number of time slices of each thread."""
    threads = {}
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(OSError):
            name = re.sub(r"[-# ]+\d+.*$|\d+$|\(.*", "", (task / "comm").read_text().strip())
            nanoseconds, _, slice_count = map(int, (task / "schedstat").read_text().split())
            threads[int(task.name)] = (name, nanoseconds, slice_count)
    return threads


def read_cpu_nanoseconds(process_id: int) -> int:
    """Includes the threads that have ended."""
    return time.clock_gettime_ns((~process_id << 3) | 2)


def read_memory(process_id: int) -> dict[str, int]:
    kibibytes = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{process_id}/smaps_rollup").read_text()))
    return {name: int(kibibytes[name]) >> 10 for name in ["Rss", "Pss", "Anonymous"]}


def start_device(launcher: list[str], directory: Path, inviter: Path | None) -> subprocess.Popen[bytes]:
    def run_command(home: Path, *arguments: str) -> str:
        command = [*launcher, *arguments, "--home", str(home)]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    home, volume = directory / "home", directory / "volume"
    volume.mkdir(parents=True)
    for index in range(FILE_COUNT):
        (volume / f"file-{index}.txt").write_text(f"{directory.name} {index}")
    enrolment = ["join", run_command(inviter, "invite")] if inviter else ["init"]
    run_command(home, *enrolment, "--name", directory.name)
    with (directory / "serve.log").open("wb") as log:
        process = subprocess.Popen([*launcher, "serve", "--home", str(home)], stdout=log, stderr=log)
    while not (home / "api.json").exists() and process.poll() is None:
        time.sleep(0.1)
    run_command(home, "sync", "wait")
    run_command(home, "volume", "add", str(volume), "--name", "files")
    return process


def measure_household(directory: Path, launcher: str, arguments: argparse.Namespace) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    with contextlib.ExitStack() as stack:
        processes = []
        for index in range(arguments.devices):
            inviter = directory / "d0/home" if index else None
            processes.append(stack.enter_context(start_device(shlex.split(launcher), directory / f"d{index}", inviter)))
            stack.callback(processes[-1].kill)
        for _ in range(arguments.absent):
            processes.pop().kill()
        process_ids = [process.pid for process in processes]
        print("process IDs:", *process_ids, file=sys.stderr, flush=True)
        time.sleep(arguments.settle_seconds)
        before = [(read_cpu_nanoseconds(process_id), read_threads(process_id)) for process_id in process_ids]
        time.sleep(arguments.seconds)
        totals: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        percentages = []
        for process_id, (old_nanoseconds, old_threads) in zip(process_ids, before, strict=True):
            percentages.append(round((read_cpu_nanoseconds(process_id) - old_nanoseconds) / arguments.seconds / 1e7, 3))
            for thread_id, (name, nanoseconds, slice_count) in read_threads(process_id).items():
                _, old_thread_nanoseconds, old_slice_count = old_threads.get(thread_id, (name, 0, 0))
                usage = {"nanoseconds": nanoseconds - old_thread_nanoseconds, "slices": slice_count - old_slice_count}
                for key in (name, "all"):
                    totals[key].update(usage, threads=1)
        print(launcher, f"load={os.getloadavg()[0]:.0f} percent={percentages}")
        print(" ", json.dumps([read_memory(process_id) for process_id in process_ids[:3]]))
        count = len(process_ids)
        for name, total in sorted(totals.items(), key=lambda item: -item[1]["nanoseconds"]):
            print(
                f"  {name:18} threads={total['threads'] / count:5.1f}"
                f" percent={total['nanoseconds'] / count / arguments.seconds / 1e7:.3f}"
                f" wake_ups_per_second={total['slices'] / count / arguments.seconds:.2f}",
                flush=True,
            )
    shutil.rmtree(directory)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("launchers", nargs="+")
    parser.add_argument("--devices", type=int, default=6)
    parser.add_argument("--absent", type=int, default=0, help="members that are killed before the measurement")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--settle-seconds", type=int, default=70)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.in_namespace:
        unshare = ["unshare", "--map-root-user", "--net", "sh", "-ec", CONFIGURE_NETWORK, "sh"]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--in-namespace"])
    for launcher_command in options.launchers * options.rounds:
        measure_household(options.directory, launcher_command, options)
