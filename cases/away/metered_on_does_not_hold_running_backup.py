"""`sync metered on` holds a backup that is already running on that device (RTE3, docs/backups.md).

Trigger: the backup's host becomes metered while it copies 60 files over a slow link. `--control` makes it metered
before the backup is added.

Cause (inferred from the code): Fetcher consults MeteredLink only when it starts threads. Fetcher.runQueue and
takeFile then empty the queue, while `backup list` already says that the backup is held.
"""
# Expected failure: expected under 2000000 bytes from 6 to 16 s after `sync metered on`

import os
import time

from away_support import Internet, Relay, add_relays, require_condition
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Device, Fixture, run_case, run_command

FILE_COUNT = 60
FILE_BYTES = 1_000_000
UPLINK_MBIT = 16
GRACE_S = 6
OBSERVATION_S = 10
MAX_RECEIVED_BYTES = 2_000_000


def count_received_bytes(device: Device) -> int:
    lines = run_command(*device.command_prefix, "cat", "/proc/net/dev").splitlines()
    return next(int(line.split()[1]) for line in lines if line.strip().startswith("eth0:"))


def get_backup(device: Device) -> dict:
    return device.call_api("GET", "backups")["backups"][0]


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    nas = internet.home.start_device("nas")
    add_relays([Relay(internet, 443)], nas)
    laptop = internet.hotel.start_device("laptop", nas)
    photos, vault = fixture.root / "photos", fixture.root / "vault"
    photos.mkdir()
    for index in range(FILE_COUNT):
        (photos / f"{index}.bin").write_bytes(os.urandom(FILE_BYTES + index))
    nas.add_volume(photos)
    vault.mkdir()
    laptop.run_cli("volume", "add", vault, "--name", "vault", "--managed")
    wait_for_convergence(laptop, nas)
    internet.home.limit_uplink(UPLINK_MBIT)

    if IS_CONTROL:
        laptop.run_cli("sync", "metered", "on")
    laptop.run_cli("backup", "add", "/Devices/nas/photos", "--to", "/Devices/laptop/vault")
    if not IS_CONTROL:
        require_condition("the backup runs", lambda: count_received_bytes(laptop) > 2 * FILE_BYTES)
        laptop.run_cli("sync", "metered", "on")
    time.sleep(GRACE_S)  # The files in transfer may finish.
    initial_byte_count = count_received_bytes(laptop)
    time.sleep(OBSERVATION_S)
    received_byte_count = count_received_bytes(laptop) - initial_byte_count
    if received_byte_count > MAX_RECEIVED_BYTES:
        print(laptop.run_cli("backup", "list").stdout)
        return (
            f"expected under {MAX_RECEIVED_BYTES} bytes from {GRACE_S} to {GRACE_S + OBSERVATION_S} s after"
            f" `sync metered on`; got {received_byte_count} bytes"
        )

    internet.home.limit_uplink(1000)
    laptop.run_cli("sync", "metered", "off")
    if not wait_until(lambda: get_backup(laptop)["missing_count"] == 0):
        return "expected the backup to continue after `sync metered off`; got missing files"
    return None


run_case(find_violation)
