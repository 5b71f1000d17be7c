"""Measures one device's start, first 50 pages, memory and idle CPU time under alternating launchers.

Usage: measure.py HOME LAUNCHER... [--rounds N] [--idle-seconds N]

HOME is a stopped device from create_home.py, or one that `hometree bench --directory` has kept. Each LAUNCHER is
a command prefix, such as "taskset -c 0,1 env HOMETREE_JAVA_OPTS=-Xmx256m ./hometree". Linux only.
"""

import argparse
import collections
import http.client
import json
import re
import shlex
import subprocess
import time
import urllib.parse
from pathlib import Path

TICKS_PER_SECOND = 100
SORT_KEYS = ["name", "modified", "taken", "size"]
RULES = [
    f"kind:{kind} modified:{year}..2030"
    for year in range(2015, 2025)
    for kind in ["photo", "video", "document", "code", "audio"]
]


def request_page(home: Path, route: str, **parameters: str) -> bool:
    """Returns whether the device in `home` answers with status 200."""
    try:
        endpoint = json.loads((home / "api.json").read_text())
        connection = http.client.HTTPConnection(urllib.parse.urlparse(endpoint["url"]).netloc)
        headers = {"Authorization": "Bearer " + endpoint["token"]}
        connection.request("GET", f"{route}?{urllib.parse.urlencode(parameters)}", headers=headers)
        with connection.getresponse() as response:
            return bool(response.read()) and response.status == 200
    except OSError:
        return False


def read_cpu_seconds(directory: Path) -> float:
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def read_thread_milliseconds(directory: Path) -> collections.Counter[str]:
    totals: collections.Counter[str] = collections.Counter()
    for task in (directory / "task").iterdir():
        try:
            name = re.sub(r"[-# ]*\d*$", "", (task / "comm").read_text().strip())
            totals[name] += int((task / "schedstat").read_text().split()[0]) // 1_000_000
        except OSError:
            continue  # The thread has ended.
    return totals


def describe_memory(directory: Path) -> str:
    kibibytes = dict(re.findall(r"(\w+):\s+(\d+) kB", (directory / "status").read_text()))
    return " ".join(f"{name}={int(kibibytes[name]) >> 10}" for name in ["RssAnon", "RssFile"])


def measure_run(home: Path, launcher: str, idle_seconds: int) -> None:
    command = [*shlex.split(launcher), "serve", "--no-discovery", "--listen", "127.0.0.1:0", "--home", str(home)]
    start = time.monotonic()
    with subprocess.Popen(command, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL) as process:
        directory = Path(f"/proc/{process.pid}")
        try:
            while not request_page(home, "/v1/list", path="/Photos 2019"):
                if process.poll() is not None:
                    raise RuntimeError(f"{launcher} exited with status {process.returncode}")
                time.sleep(0.01)
            report = f"first_page={time.monotonic() - start:.2f} cpu={read_cpu_seconds(directory):.2f}"
            page_seconds = []
            for index, rule in enumerate(RULES):
                start = time.monotonic()
                if not request_page(home, "/v1/search", rule=rule, sort=SORT_KEYS[index % len(SORT_KEYS)]):
                    raise RuntimeError(f"the search for {rule} failed")
                page_seconds.append(time.monotonic() - start)
            time.sleep(2)
            report += f" pages={sum(page_seconds):.2f} slowest={max(page_seconds):.2f}"
            print(launcher, report, f"total_cpu={read_cpu_seconds(directory):.2f}", describe_memory(directory))
            print("  ms:", *(f"{name}={count}" for name, count in read_thread_milliseconds(directory).most_common(8)))
            if idle_seconds:
                time.sleep(idle_seconds)
                before = read_thread_milliseconds(directory)
                before_seconds = read_cpu_seconds(directory)
                time.sleep(idle_seconds)
                used = read_thread_milliseconds(directory) - before
                # The process's time includes the threads that have ended meanwhile.
                percent = 100 * (read_cpu_seconds(directory) - before_seconds) / idle_seconds
                print(f"  idle={percent:.2f}%", describe_memory(directory), dict(used))
        finally:
            process.terminate()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("home", type=Path)
    parser.add_argument("launchers", nargs="+")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--idle-seconds", type=int, default=0)
    arguments = parser.parse_args()
    for launcher_command in arguments.launchers * arguments.rounds:
        measure_run(arguments.home, launcher_command, arguments.idle_seconds)
