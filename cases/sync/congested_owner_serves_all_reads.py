"""An owner whose link drops to 256 kbit/s serves twelve concurrent reads, whose bytes need 15 s (docs/content.md).

Readers abandoned streams that were in TCP's backoff, and their handshakes filled the link. `--control` keeps the rate.
"""

# Needs idle cores: it asserts the deadlines of reads.

import concurrent.futures
import os

from household import wait_for_convergence
from network_support import IS_CONTROL, Fixture, run_case, run_command
from route_support import measure_request, start_devices

READ_COUNT = 12
MAX_DURATION_S = 45
SHAPER = "tc qdisc add dev eth0 root tbf rate 256kbit burst 4k latency 300ms"


def find_violation(fixture: Fixture) -> str | None:
    owner, *readers = start_devices(fixture, "nas", "desktop", "laptop", "tablet")
    volume = fixture.root / "photos"
    volume.mkdir()
    for index in range(READ_COUNT):
        (volume / str(index)).write_bytes(os.urandom(40_000))
    owner.add_volume(volume)
    wait_for_convergence(owner, *readers)
    if not IS_CONTROL:
        run_command(*owner.command_prefix, *SHAPER.split())

    def read_file(index: int) -> tuple[int | str, float]:
        reader = readers[index % len(readers)]
        return measure_request(reader, "GET", "content", timeout_s=90, path=f"/Devices/nas/photos/{index}")

    with concurrent.futures.ThreadPoolExecutor(READ_COUNT) as executor:
        results = list(executor.map(read_file, range(READ_COUNT)))
    print(f"the slowest read took {max(duration_s for _, duration_s in results)} s")
    failures = [result for result in results if result[0] != 200 or result[1] > MAX_DURATION_S]
    return f"{len(failures)} reads failed or were slow: {failures}" if failures else None


run_case(find_violation)
