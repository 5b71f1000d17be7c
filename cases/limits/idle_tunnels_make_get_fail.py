"""A laptop that is away copies directories of the devices at home through the NAS's forwarded port (RTE1, CON3).

Trigger: `get` of 400 small files from each of four devices, one after the other, at a round trip of 300 ms. The NAS
has a heap of 256 MB, as by default with 1 GB of memory. `--control` gives it 1 GB of heap.

Cause: the reader kept 48 idle streams for each owner for 110 s, and each held one of the forwarder's 128 tunnels. The
forwarder evicted no idle one, and the reader reported a refused tunnel as an unreachable owner.
"""

import os

from away_support import PEER_PORT, Internet
from delay_support import DelayedLink
from household import wait_for_convergence
from network_support import IS_CONTROL, Fixture, run_case

OWNER_COUNT = 4
FILE_COUNT = 400
ROUND_TRIP_S = 0.3


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    link = DelayedLink(internet)
    nas = internet.home.start_device("nas", heap_size="1024m" if IS_CONTROL else "256m")
    internet.home.set_rules(forwarded_host="192.168.10.2")
    nas.run_cli("device", "address", "add", "nas", f"{internet.home.public_host}:{PEER_PORT}")
    owners = [internet.home.start_device(f"desktop{index}", nas) for index in range(OWNER_COUNT)]
    laptop = internet.hotel.start_device("laptop", nas)
    for owner_index, owner in enumerate(owners):
        volume = fixture.root / f"{owner.name}-docs"
        volume.mkdir()
        for index in range(FILE_COUNT):
            (volume / f"{index}.txt").write_bytes(os.urandom(1000 + owner_index * FILE_COUNT + index))
        owner.add_volume(volume)
    wait_for_convergence(nas, laptop, *owners)
    link.round_trip_s = ROUND_TRIP_S

    for owner in owners:
        output_directory = fixture.root / f"{owner.name}-copy"
        result = laptop.run_cli("get", f"/Devices/{owner.name}/{owner.name}-docs", output_directory, check=False)
        copy_count = len(list(output_directory.rglob("*.txt")))
        if result.returncode or copy_count != FILE_COUNT:
            return (
                f"expected {FILE_COUNT} files of {owner.name} and exit status 0; got {copy_count} and"
                f" {result.returncode}: {result.stderr.strip().splitlines()[-1]}"
            )
    return None


run_case(find_violation)
