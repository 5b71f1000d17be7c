#!/usr/bin/env python3
"""Runs every independent check side by side, each in a network namespace of its own, in about 10 minutes on 12 cores.

Run it as root from the root of the checkout to check. OUTPUT_DIRECTORY gets each check's output, history and logs.
Exits with status 1 unless all pass.
"""

import argparse
import concurrent.futures
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

EXPERIMENTS = Path(__file__).resolve().parents[1]
# Chromium is offline without an interface other than loopback.
NAMESPACE_SCRIPT = """ip link set lo up; ip link add lan up type veth peer name peer; ip link set peer up
ip address add 192.0.2.1/24 dev lan; exec "$@"
"""
LOAD_SECONDS = {"phone": 200, "backup": 170, "away": 210, "index": 160, "store": 170, "drive": 80, "mapping": 100}
TIMEOUT_S = 900


def list_commands(arguments: argparse.Namespace) -> dict[str, list]:
    """The longest come first."""
    seed, output, upgrade = arguments.seed, arguments.output_directory.resolve(), EXPERIMENTS / "upgrade"
    history_check = [sys.executable, EXPERIMENTS / "history-check/history_check.py", "--seed", seed]
    commands = {name: [EXPERIMENTS / f"client-check/{name}_check.py", output / f"{name}.jsonl", "--seed", seed,
                       "--seconds", seconds] for name, seconds in LOAD_SECONDS.items()}
    commands["history"] = [*history_check, output / "history.jsonl", "--seconds", 120]
    for index, checkout in enumerate(path.resolve() for path in arguments.upgrade_from):
        script = [sys.executable, upgrade / "upgrade_household.py", checkout / "hometree"]
        commands[f"upgrade-{checkout.name}"] = [*script, *(["--kill"] if (seed + index) % 2 else [])]
        if index == 0:
            commands["upgrade-under-load"] = [*history_check, output / "upgrade.jsonl", "--seconds", 60,
                                              "--upgrade-from", checkout]
            commands["upgrade-beside-blocked-disk"] = [
                sys.executable, upgrade / "return_beside_blocked_disk.py", checkout / "hometree"]
    commands["old-formats"] = ["mvn", "-B", "-o", "-Psuite", "-Dtest=Released*Test",
                               "-Dsurefire.failIfNoSpecifiedTests=false", "test"]
    commands["checker"] = ["./hometree", "check", "--seed", seed, "--runs", 1]
    commands["checker-files"] = ["./hometree", "check", "files", "--seed", seed, "--runs", 1]
    for scenario in "RECORDS", "PHONES", "FILES", "DISKS":
        commands[f"simulator-{scenario.lower()}"] = [
            "./hometree", "simulate", seed * 1000, 100, "--scenario", scenario, "--threads", 2]
    return commands


def run_check(name: str, command: list, output_directory: Path) -> bool:
    start_time, log_path = time.monotonic(), output_directory / f"{name}.txt"
    with log_path.open("w") as log, tempfile.TemporaryDirectory() as temporary_directory:
        status = subprocess.run(
            ["timeout", str(TIMEOUT_S), "unshare", "--net", "sh", "-ec", NAMESPACE_SCRIPT, "-", *map(str, command)],
            env=os.environ | {"PYTHONPATH": "cases/support", "HOMETREE_NO_BUILD": "1", "TMPDIR": temporary_directory},
            stdin=subprocess.DEVNULL, stdout=log, stderr=log).returncode
    print(f"{name}: {f'FAILED with status {status}' if status else 'passed'} after "
          f"{time.monotonic() - start_time:.0f} s, at a load average of {os.getloadavg()[0]:.0f}", flush=True)
    return status == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--upgrade-from", type=Path, action="append", default=[], metavar="CHECKOUT",
                        help="of an earlier version; repeatable. Without it, no upgrade is checked")
    parser.add_argument("--jobs", type=int, default=7, help="the number of checks that run at once")
    parser.add_argument("--only", type=lambda text: text.split(","), metavar="NAME,...")
    arguments = parser.parse_args()
    commands = list_commands(arguments)
    if unknown_names := set(arguments.only or []) - commands.keys():
        parser.error(f"--only has unknown names {sorted(unknown_names)}; expected any of {list(commands)}")
    arguments.output_directory.mkdir(parents=True)
    for checkout in Path(), *arguments.upgrade_from:
        subprocess.run([checkout.resolve() / "hometree", "--version"], check=True)
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda name: run_check(name, commands[name], arguments.output_directory),
                                    arguments.only or commands))
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
