"""Files that were overwritten while they were ignored keep their good copies when they are shared again.

Promise: an overwritten file's version stays for `--keep-days`, and a mass overwrite suspends expiry (docs/backups.md).
Trigger: a directory is ignored for longer than `--keep-days`, its files are replaced by renames, and the
pattern is removed.
The new files have new IDs, and LossCounts skips the former ones, so no alarm protects them. --control ignores nothing.
"""

from core_support import IS_CONTROL
from household import wait_for_convergence, wait_until
from network_support import run_case

DAY_S = 86_400
SOURCE = "/Devices/laptop/docs"
FILE_COUNT = 12


def find_violation(fixture):
    laptop = fixture.start_device("laptop")
    nas = fixture.start_device("nas", laptop)
    docs, vault = fixture.root / "docs", fixture.root / "vault"
    (docs / "thesis").mkdir(parents=True)
    vault.mkdir()
    files = [docs / "thesis" / f"{index}.txt" for index in range(FILE_COUNT)]
    for file in files:
        file.write_text(f"good {file.name}")
    (docs / "other.txt").write_text("other")
    laptop.add_volume(docs)
    nas.call_api("POST", "volumes", {"path": str(vault), "name": "vault", "managed": True})
    wait_for_convergence(laptop, nas)
    nas.call_api("PUT", "backups", path=SOURCE, to="/Devices/nas/vault", keep_days=2)

    def get_backup():
        return nas.call_api("GET", "backups")["backups"][0]

    def count_copies(prefix):
        return sum(file.read_bytes().startswith(prefix) for file in vault.rglob("*") if file.is_file())

    def restart_devices(day_count):
        for device in (laptop, nas):
            device.kill_process()
            device.set_clock_offset(day_count * DAY_S)
            device.start_process()
        wait_for_convergence(laptop, nas)

    assert wait_until(lambda: get_backup()["state"] == "current", 120)
    ignore_file = docs / ".hometreeignore"
    ignore_file.write_text("unused/\n" if IS_CONTROL else "thesis/\n")
    laptop.rescan_volumes()
    assert IS_CONTROL or wait_until(lambda: get_backup()["version_count"] == FILE_COUNT, 120)
    restart_devices(5)
    assert count_copies(b"good") == FILE_COUNT

    # The former copy of the unchanged file may expire, which shows that the expiry has run.
    for file in files[1:]:
        file.with_suffix(".new").write_text(f"encrypted {file.name}")
    for file in files[1:]:
        file.with_suffix(".new").replace(file)
    (docs / "thesis" / "unchanged.new").write_bytes(files[0].read_bytes())
    (docs / "thesis" / "unchanged.new").replace(files[0])
    ignore_file.write_text("unused/\n")
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)
    assert wait_until(lambda: get_backup()["state"] == "current" and count_copies(b"encrypted") == FILE_COUNT - 1, 120)
    nas.kill_process()
    nas.start_process()
    # The former ignore file is one more version.
    assert wait_until(lambda: get_backup()["expiry_suspended"] or get_backup()["version_count"] <= FILE_COUNT, 120)
    if count_copies(b"good") < FILE_COUNT:
        return f"on the day of the overwrite, the good copies have expired without an alarm: {get_backup()}"


run_case(find_violation)
