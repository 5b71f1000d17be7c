"""Runs the commands and endpoints that read or change the tree on a small device; endpoints also 64 at once.

Usage, as root from the project's root, after a build: experiments/memory-sweep/run.py [--files N] [--only REGEX]

The device has 2 cores, a heap of 256 MB and a version 1 memory cgroup of 512 MB. Commands and the mount run outside
that cgroup, with the heap that 512 MB give them. Prints a Markdown table, and exits with status 1 unless each
operation answered, was still waiting or working at the timeout, or was refused with a problem document.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import http.client
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path
from typing import Callable

sys.path += [str(Path(__file__).parents[2] / directory) for directory in ("cases/support", "experiments/full-size")]

from client_support import mount_tree  # noqa: E402
from household import wait_for_convergence  # noqa: E402
from large_household import (  # noqa: E402
    FLAT_PATH,
    SmallDevice,
    replace_records,
    start_large_household,
)
from limits_support import read_cpu_seconds  # noqa: E402
from operations import list_commands, list_requests  # noqa: E402

CONCURRENCY = 64
NATIVE_REPORT_MEBIBYTES = 440
Operation = Callable[[], str]


def send_request(device: SmallDevice, method: str, target: str, body: object, timeout_s: float) -> str:
    """Returns the status, with the code of a refusal; "working" at the timeout; or "FAILED" and the reason."""
    deadline = time.monotonic() + timeout_s
    address = urllib.parse.urlsplit(device.api["url"]).netloc
    headers = {"Authorization": f"Bearer {device.api['token']}", "Depth": "1"}
    try:
        with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout_s)) as connection:
            connection.request(method, urllib.parse.quote(target, "/?&=:,"), body and json.dumps(body), headers)
            with connection.getresponse() as response:
                if response.status >= 400:
                    code = json.loads(response.read())["code"]
                    return f"{'FAILED ' * (response.status == 500)}{response.status} {code}"
                while response.read1(1 << 20):
                    if time.monotonic() > deadline:
                        return "working"
                return str(response.status)
    except TimeoutError:
        return "working"
    except (OSError, http.client.HTTPException) as error:
        return f"FAILED {type(error).__name__}"


def run_program(command: list, environment: dict[str, str], timeout_s: float) -> str:
    with tempfile.TemporaryFile() as errors:
        try:
            status = subprocess.run(
                command, env=environment, stdout=subprocess.DEVNULL, stderr=errors, timeout=timeout_s
            ).returncode
        except subprocess.TimeoutExpired:
            return "working"
        errors.seek(max(0, errors.tell() - 300))
        message = errors.read().decode(errors="replace").strip().rpartition("\n")[2]
    is_clear = status == 0 or (message.startswith("hometree: ") and "internal error" not in message)
    return f"{'FAILED ' * (not is_clear)}exit {status}" + (f" ({message[:90]})" if status else "")


def count_entries(directory: Path, timeout_s: float) -> str:
    """Reads with ls, because 64 threads of this process would be slower than the mount."""
    return run_program(["ls", "-U", directory], dict(os.environ), timeout_s)


class Sweep:
    def __init__(self, device: SmallDevice, name_pattern: str) -> None:
        self.device, self.name_pattern = device, name_pattern
        self.has_failed = False
        self.peak_mebibytes = self.reported_mebibytes = 0
        threading.Thread(target=self.sample_memory, daemon=True).start()

    def sample_memory(self) -> None:
        """Also writes the JVM's account of its native memory to standard error at each new high peak."""
        while True:
            time.sleep(0.1)
            with contextlib.suppress(OSError, TypeError):
                process_id = self.device.process.pid
                mebibytes = int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) >> 10
                self.peak_mebibytes = max(self.peak_mebibytes, mebibytes)
                if mebibytes > max(NATIVE_REPORT_MEBIBYTES, self.reported_mebibytes + 15):
                    self.reported_mebibytes = mebibytes
                    print(f"{mebibytes} MB anonymous", file=sys.stderr, flush=True)
                    command = ["jcmd", str(process_id), "VM.native_memory", "summary", "scale=MB"]
                    subprocess.Popen(command, stdout=sys.stderr)

    def measure_load(self, operation: Operation, concurrency: int) -> str:
        start_s = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(concurrency) as executor:
            results = collections.Counter(executor.map(lambda _: operation(), range(concurrency)))
        summary = ", ".join(f"{count} × " * (concurrency > 1) + result for result, count in results.most_common())
        summary += f"; {time.monotonic() - start_s:.1f} s"
        if self.device.process.poll() is None and "working" in results:
            summary += f"; busy for {self.wait_until_idle():.0f} s more"
        if self.device.process.poll() is not None:
            summary += f"; FAILED: the device exited with status {self.device.process.poll()}"
            print(self.device.log_path.read_text().rpartition("Aborting due to")[2][:9000], file=sys.stderr, flush=True)
            self.device.start_process()
        self.has_failed |= "FAILED" in summary
        return summary

    def wait_until_idle(self) -> float:
        """Returns for how long, up to 60 s, the device uses more than half a core after its clients have left."""
        start_s = time.monotonic()
        while time.monotonic() - start_s < 60 and self.device.process.poll() is None:
            before_s = read_cpu_seconds(self.device)
            time.sleep(1)
            if read_cpu_seconds(self.device) - before_s < 0.5:
                break
        return time.monotonic() - start_s - 1

    def print_row(self, name: str, operation: Operation, is_concurrent: bool = True) -> None:
        if re.search(self.name_pattern, name):
            self.peak_mebibytes = 0
            alone = self.measure_load(operation, 1)
            together = self.measure_load(operation, CONCURRENCY) if is_concurrent else ""
            print(f"| `{name}` | {alone} | {together} | {self.peak_mebibytes} |", flush=True)


def run_sweep(root: Path, arguments: argparse.Namespace) -> bool:
    timeout_s = arguments.timeout
    with start_large_household(root, arguments.files, arguments.java_options) as (nas, small):
        sweep = Sweep(small, arguments.only)
        print(f"| Operation | Alone | {CONCURRENCY} at once | The device's peak anonymous MB |\n|---|---|---|---|")
        for method, target, body in list_requests(small):
            sweep.print_row(f"{method} {target}", lambda: send_request(small, method, target, body, timeout_s))

        client = SmallDevice(root, small.cgroup, small.processors)
        client.environment["HOMETREE_JAVA_OPTS"] = "-XX:MaxRAM=512m"
        for command in list_commands(root):
            sweep.print_row(
                " ".join(command).replace(str(root), "."),
                lambda: run_program(["./hometree", *command, "--home", small.home], client.environment, 3 * timeout_s),
                is_concurrent=False,
            )
        (root / "mount").mkdir()
        with mount_tree(client, root / "mount") as mount_point:
            for path in ("/Photos", FLAT_PATH):
                sweep.print_row(f"mount: ls {path}", lambda: count_entries(mount_point / path[1:], timeout_s))

        def receive_backlog() -> str:
            """Heals a partition, with enough changes for a compaction, while a client lists."""
            small.call_api("POST", "sync/pause")
            replace_records(nas, arguments.files // 2)
            small.call_api("POST", "sync/resume")
            deadline = time.monotonic() + 2 * timeout_s
            while time.monotonic() < deadline and small.process.poll() is None:
                for sort in ("name", "taken", "size"):
                    send_request(small, "GET", f"/v1/list?path=/Photos&sort={sort}", None, timeout_s)
                time.sleep(0.1)
            if small.process.poll() is None:
                wait_for_convergence(small, nas)
            return "received"

        sweep.print_row("backlog", receive_backlog, is_concurrent=False)
        return sweep.has_failed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=3_000_000)
    parser.add_argument("--only", default="", help="a regular expression for the names of the operations")
    parser.add_argument("--java-options", default="", help="for the small device; -Xms256m shows its worst case")
    parser.add_argument("--timeout", type=float, default=40, help="seconds until a client leaves; 3 times for commands")
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(run_sweep(Path(directory), parser.parse_args()))
