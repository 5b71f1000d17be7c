"""`sync metered on` holds the backup of a laptop that is on a hotspot (RTE3).

docs/guides/trip.md backs up the laptop's files to the NAS, and says that the command "holds pins and backups on a
phone's hotspot".

Trigger: a new file appears in the backed-up volume of the metered laptop. `--control` sets the NAS to metered too.

Cause (inferred from the code): the backup's host pulls, and Fetcher asks only for its own MeteredLink. Neither
ServerSession nor the volume report tells it that the owner's link is metered.
"""
# Expected failure: expected the metered laptop to send under 3000000 bytes for a new file of 30000000 bytes that

import os
import time

from away_support import Internet, Relay, add_relays
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Device, Fixture, run_case, run_command

FILE_BYTES = 30_000_000
MAX_SENT_BYTES = 3_000_000
OBSERVATION_S = 20


def count_sent_bytes(device: Device) -> int:
    lines = run_command(*device.command_prefix, "cat", "/proc/net/dev").splitlines()
    return next(int(line.split()[9]) for line in lines if line.strip().startswith("eth0:"))


def count_missing_files(device: Device) -> int:
    return device.call_api("GET", "backups")["backups"][0]["missing_count"]


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    nas = internet.home.start_device("nas")
    add_relays([Relay(internet, 443)], nas)
    laptop = internet.hotel.start_device("laptop", nas)
    documents, vault = fixture.root / "docs", fixture.root / "vault"
    laptop.add_volume(documents)
    vault.mkdir()
    nas.run_cli("volume", "add", vault, "--name", "vault", "--managed")
    wait_for_convergence(laptop, nas)
    laptop.run_cli("backup", "add", "/Devices/laptop/docs", "--to", "/Devices/nas/vault")
    metered_devices = [laptop, nas] if IS_CONTROL else [laptop]
    for device in metered_devices:
        device.run_cli("sync", "metered", "on")
    time.sleep(3)

    initial_byte_count = count_sent_bytes(laptop)
    (fixture.root / "video.mp4").write_bytes(os.urandom(FILE_BYTES))
    (fixture.root / "video.mp4").rename(documents / "video.mp4")
    laptop.rescan_volumes()
    if not wait_until(lambda: nas.list_names("/Devices/laptop/docs") == ["video.mp4"]):
        return "expected the new file in the NAS's listing; got none"
    if wait_until(lambda: count_sent_bytes(laptop) - initial_byte_count > MAX_SENT_BYTES, OBSERVATION_S):
        wait_until(lambda: count_missing_files(nas) == 0, OBSERVATION_S)
        return (
            f"expected the metered laptop to send under {MAX_SENT_BYTES} bytes for a new file of {FILE_BYTES} bytes"
            f" that nobody opened; got {count_sent_bytes(laptop) - initial_byte_count} bytes"
        )

    for device in metered_devices:
        device.run_cli("sync", "metered", "off")
    if not wait_until(lambda: count_missing_files(nas) == 0):
        return "expected the backup to continue after `sync metered off`; got a missing file"
    return None


run_case(find_violation)
