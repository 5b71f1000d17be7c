"""Every copy that a backup has reported comes back, after power losses, a full disk and a clock that is a year ahead.

The NAS loses power while it copies, first the originals and then their replacements. Versions expire only once the
overwrite is accepted and a second clock agrees.
"""

import json
import os
import random
import time
from datetime import datetime, timezone
from pathlib import Path

from household import wait_for_convergence, wait_until
from network_support import Device, Fixture, run_case, simulate_power_loss

SOURCE = "/Devices/laptop/docs"
FILE_COUNT = 600
YEAR_S = 365 * 86_400


def write_files(directory: Path, seed: int, step: int) -> None:
    generator = random.Random(seed)
    for index in range(0, FILE_COUNT, step):
        path = directory / f"d{index % 7}" / f"{index}.bin"
        path.parent.mkdir(parents=True, exist_ok=True)
        staged_path = directory.with_name("staged")
        staged_path.write_bytes(generator.randbytes(generator.choice([10, 20_000, 20_000, 300_000])))
        staged_path.replace(path)


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*.bin")}


def get_backup(device: Device) -> dict:
    return device.call_api("GET", "backups")["backups"][0]


def find_violation(fixture: Fixture) -> str | None:
    disk = fixture.create_file_system("disk")
    system_disk = fixture.create_file_system("system")
    laptop = fixture.start_device("laptop", clock_offset_s=0)
    nas = fixture.start_device("nas", laptop, clock_offset_s=0, home=system_disk.mount_point / "state")
    source = fixture.root / "docs"
    write_files(source, seed=1, step=1)
    originals = read_files(source)
    laptop.add_volume(source)
    (disk.mount_point / "vault").mkdir()
    os.sync()
    nas.run_cli("volume", "add", disk.mount_point / "vault", "--name", "vault", "--managed")
    wait_for_convergence(laptop, nas)

    def cut_power_after(missing_count: int) -> None:
        wait_until(lambda: get_backup(laptop)["missing_count"] < missing_count)
        simulate_power_loss([disk, system_disk], [nas])
        nas.start_process()
        wait_for_convergence(laptop, nas)

    def restore_files(name: str, *options: str) -> dict[Path, bytes]:
        laptop.run_cli("backup", "restore", SOURCE, fixture.root / name, *options, check=False)
        return read_files(fixture.root / name)

    laptop.run_cli("backup", "add", SOURCE, "--to", "/Devices/nas/vault")
    cut_power_after(FILE_COUNT)
    laptop.run_cli("backup", "wait")
    time_before_overwrite = datetime.now(timezone.utc).isoformat()
    time.sleep(0.1)

    filler_path = disk.mount_point / "filler"
    with open(filler_path, "wb") as filler:
        status = os.statvfs(disk.mount_point)
        os.posix_fallocate(filler.fileno(), 0, status.f_bavail * status.f_frsize - (5 << 20))
    write_files(source, seed=2, step=2)
    laptop.rescan_volumes()
    if not wait_until(lambda: "full" in (get_backup(laptop)["problem"] or "")):
        return f"the full disk is not reported: {get_backup(laptop)}"
    if restore_files("full", "--before", time_before_overwrite) != originals:
        return "the originals do not come back while the disk is full"
    missing_count = get_backup(laptop)["missing_count"]
    filler_path.unlink()
    cut_power_after(missing_count)
    laptop.run_cli("backup", "wait")
    if restore_files("latest") != read_files(source):
        return "the latest versions do not come back"

    if not json.loads(laptop.run_cli("backup", "list", "--json").stdout)["backups"][0]["expiry_suspended"]:
        return "overwriting half of the files has not suspended expiry"
    nas.set_clock_offset(YEAR_S)
    nas.run_cli("backup", "accept")
    if restore_files("ahead", "--before", time_before_overwrite) != originals:
        return "the originals do not come back after one clock was a year ahead"
    laptop.set_clock_offset(YEAR_S)
    if not wait_until(lambda: get_backup(nas)["version_count"] == 0):
        return f"versions do not expire after a year: {get_backup(nas)}"
    stored = sorted(read_files(disk.mount_point / "vault").values())
    return None if stored == sorted(read_files(source).values()) else "the volume has other files than the latest"


run_case(find_violation)
