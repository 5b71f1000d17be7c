#!/usr/bin/env python3
"""Prints the outcome and the seconds of twelve concurrent reads from an owner whose link drops to 256 kbit/s.

Run it as root from the project's root. The results vary, so it is no case. See journal/routes.md.
"""

import concurrent.futures
import os
import sys

sys.path.insert(0, "cases/support")

from household import wait_for_convergence  # noqa: E402
from network_support import Fixture, run_command  # noqa: E402
from route_support import measure_request, start_devices  # noqa: E402

READ_COUNT = 12
SHAPER = "tc qdisc add dev eth0 root tbf rate 256kbit burst 4k latency 300ms"

with Fixture() as fixture:
    owner, *readers = start_devices(fixture, "nas", "desktop", "laptop", "tablet")
    volume = fixture.root / "photos"
    volume.mkdir()
    for index in range(READ_COUNT):
        (volume / str(index)).write_bytes(os.urandom(40_000))
    owner.add_volume(volume)
    wait_for_convergence(owner, *readers)
    run_command(*owner.command_prefix, *SHAPER.split())

    def read_file(index: int) -> tuple[int | str, float]:
        reader = readers[index % len(readers)]
        return measure_request(reader, "GET", "content", timeout_s=90, path=f"/Devices/nas/photos/{index}")

    with concurrent.futures.ThreadPoolExecutor(READ_COUNT) as executor:
        for outcome, duration_s in executor.map(read_file, range(READ_COUNT)):
            print(f"{duration_s} s: {outcome}")
