"""Kills a device during its checkpoints, compactions and images, and compares its listings with a peer's.

Usage: run.py HOME PEER_HOME COMMAND [--kills N] [--seed N]

HOME is a stopped device of a household that `hometree bench --directory DIR --keep-running` has just crawled, so
that those jobs are due. PEER_HOME is a running device of it. COMMAND starts the device. Nothing else may edit the
household. After the last kill the jobs run to their end, and `verify` compares the index with the store.
"""

import argparse
import json
import random
import re
import shlex
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

JOB_CLASSES = {"CheckpointWriter": "checkpoint", "prepareReplacement": "compaction", "ImageWriter": "image"}
SESSION_HEADER = "Hometree-Session"
SORT_KEYS = ["name", "modified", "taken", "size"]
WALK_COUNT = 20
TIMEOUT_S = 1800
IDLE_S = 30


def send_request(home: Path, route: str, method: str = "GET", session: str = "", **parameters: str) -> dict:
    """Returns the response, and under "session" its token."""
    api = json.loads((home / "api.json").read_text())
    request = urllib.request.Request(
        f"{api['url']}{route}?{urllib.parse.urlencode(parameters)}",
        method=method,
        headers={"Authorization": f"Bearer {api['token']}"} | ({SESSION_HEADER: session} if session else {}),
    )
    with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
        return json.load(response) | {"session": response.headers[SESSION_HEADER]}


def wait_until_converged(process: subprocess.Popen, home: Path, peer_home: Path) -> None:
    """Waits until the device holds what the peer held after its scan. Files may still be compared."""
    while (status := send_request(peer_home, "/v1/status"))["scanning"]:
        time.sleep(1)
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline and process.poll() is None:
        try:
            send_request(home, "/v1/list", session=status["session"])
            return
        except (OSError, json.JSONDecodeError):
            pass
        time.sleep(0.5)
    raise SystemExit(f"the device did not converge; its exit status is {process.poll()}")


def compare_listings(home: Path, peer_home: Path, generator: random.Random) -> int:
    """Walks from the root to a leaf directory WALK_COUNT times, and returns the number of equal pages."""
    page_count = 0
    for _ in range(WALK_COUNT):
        path = "/Devices"
        while path:
            sort_key = generator.choice(SORT_KEYS)
            pages = [
                send_request(device, "/v1/list", path=path, sort=sort_key)["entries"] for device in (home, peer_home)
            ]
            actual, expected = ([(entry["id"], entry["name"], entry.get("size")) for entry in page] for page in pages)
            if actual != expected:
                raise SystemExit(f"the listings of {path} by {sort_key} differ")
            page_count += 1
            directories = [entry["name"] for entry in pages[0] if entry["type"] not in ("file", "symlink")]
            path = f"{path}/{generator.choice(directories)}" if directories else ""
    return page_count


def wait_for_job(process: subprocess.Popen, timeout_s: float) -> str | None:
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        stacks = subprocess.run(["jcmd", str(process.pid), "Thread.print"], capture_output=True, text=True, check=True)
        if match := re.search("|".join(JOB_CLASSES), stacks.stdout):
            return JOB_CLASSES[match[0]]
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("home", type=Path)
    parser.add_argument("peer_home", type=Path)
    parser.add_argument("command", type=shlex.split)
    parser.add_argument("--kills", type=int, default=2, help="per kind of job")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    kill_counts = dict.fromkeys(JOB_CLASSES.values(), 0)
    while True:
        (arguments.home / "api.json").unlink(missing_ok=True)
        with subprocess.Popen(arguments.command) as process:
            try:
                wait_until_converged(process, arguments.home, arguments.peer_home)
                print(f"{compare_listings(arguments.home, arguments.peer_home, generator)} equal pages", flush=True)
                while (job := wait_for_job(process, IDLE_S)) and kill_counts[job] == arguments.kills:
                    time.sleep(1)
                if job is None:
                    page_count = compare_listings(arguments.home, arguments.peer_home, generator)
                    print(f"{page_count} equal pages; kills: {kill_counts}", flush=True)
                    print(send_request(arguments.home, "/v1/verify", "POST"))
                    return
                time.sleep(0 if job == "image" else generator.uniform(0, 10))
                job = wait_for_job(process, 0.1) or job
                kill_counts[job] = min(arguments.kills, kill_counts[job] + 1)
                print(f"killing the device during its {job}", flush=True)
            finally:
                process.kill()


if __name__ == "__main__":
    main()
