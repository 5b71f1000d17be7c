#!/usr/bin/env python3
"""Times a backup of mixed files and of a 1% change, in turn with `rsync -a --fsync`, on loopback.

Run it from the repository's root. Each result is compared with the source.
"""

import argparse
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, "cases/support")
from household import start_household, wait_for_convergence, wait_until  # noqa: E402

SOURCE = "/Devices/laptop/docs"


def write_files(directory: Path, indexes: range, generator: random.Random, median_bytes: int) -> None:
    for index in indexes:
        path = directory / f"d{index // 5000}" / f"d{index // 50}" / f"{index}.bin"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(min(int(median_bytes * generator.lognormvariate(0, 1.8)), 50 << 20)))


def measure_seconds(action: Callable[[], object]) -> float:
    os.sync()
    start = time.monotonic()
    action()
    return time.monotonic() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--median-bytes", type=int, default=4000)
    parser.add_argument("--heap", default="512m")
    parser.add_argument("--skip-rsync", action="store_true")
    options = parser.parse_args()
    generator = random.Random()
    with start_household("laptop", "nas", heap_size=options.heap) as (root, laptop, nas):
        source = root / "docs"
        write_files(source, range(options.files), generator, options.median_bytes)
        laptop.call_api("POST", "volumes", {"path": str(source), "name": "docs"})
        laptop.call_api("POST", "volumes/rescan", timeout_s=3600)
        (root / "vault").mkdir()
        nas.run_cli("volume", "add", root / "vault", "--name", "vault", "--managed")
        wait_until(lambda: not laptop.call_api("GET", "status")["comparing"], 600)
        wait_for_convergence(laptop, nas)

        def run_backup(*command: str) -> None:
            if command:
                laptop.run_cli(*command)
            else:
                laptop.rescan_volumes()
            laptop.run_cli("backup", "wait")

        def run_rsync() -> None:
            if not options.skip_rsync:
                subprocess.run(["rsync", "-a", "--fsync", f"{source}/", root / "rsync"], check=True)

        def report_round(name: str, backup_seconds: float) -> None:
            rsync_seconds = measure_seconds(run_rsync)
            current = next((root / "vault/Backups").iterdir()) / "current"
            subprocess.run(["diff", "-rq", "--exclude=.hometree", source, current], check=True)
            print(f"{name}: backup {backup_seconds:.2f} s, rsync {rsync_seconds:.2f} s", flush=True)

        add_command = ["backup", "add", SOURCE, "--to", "/Devices/nas/vault"]
        report_round("first", measure_seconds(lambda: run_backup(*add_command)))
        for offset in range(3):
            # The NAS must not start on the change before the clock does.
            laptop.call_api("POST", "sync/pause")
            write_files(source, range(offset, options.files, 100), generator, options.median_bytes)
            laptop.rescan_volumes()
            report_round("1% change", measure_seconds(lambda: (laptop.call_api("POST", "sync/resume"), run_backup())))
        restore_seconds = measure_seconds(lambda: laptop.run_cli("backup", "restore", SOURCE, root / "restored"))
        subprocess.run(["diff", "-rq", "--exclude=.hometree", source, root / "restored"], check=True)
        print(f"restore: {restore_seconds:.2f} s")


main()
