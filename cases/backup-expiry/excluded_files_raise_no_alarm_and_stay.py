"""Excluding a backed-up directory is no unusual change, and its copies do not expire (docs/backups.md).

They expire once the directory is shared again, and so has new copies.
"""

from household import wait_for_convergence, wait_until
from network_support import run_case

DAY_S = 86_400
SOURCE = "/Devices/laptop/docs"
PRIVATE_COUNT = 4


def find_violation(fixture):
    laptop = fixture.start_device("laptop")
    nas = fixture.start_device("nas", laptop)
    docs, vault = fixture.root / "docs", fixture.root / "vault"
    (docs / "private").mkdir(parents=True)
    vault.mkdir()
    for index in range(PRIVATE_COUNT):
        (docs / "private" / f"{index}.txt").write_text(f"private {index}")
    (docs / "deleted.txt").write_text("deleted")
    laptop.add_volume(docs)
    nas.run_cli("volume", "add", vault, "--name", "vault", "--managed")
    wait_for_convergence(laptop, nas)
    nas.run_cli("backup", "add", SOURCE, "--to", "/Devices/nas/vault", "--keep-days", "1")
    nas.run_cli("backup", "wait")

    def get_backup():
        return nas.call_api("GET", "backups")["backups"][0]

    laptop.run_cli("volume", "exclude", f"{SOURCE}/private")
    (docs / "deleted.txt").unlink()
    laptop.rescan_volumes()
    if not wait_until(lambda: get_backup()["version_count"] == PRIVATE_COUNT + 1):
        raise RuntimeError(f"the copies did not become versions: {get_backup()}")
    if get_backup()["expiry_suspended"]:
        return "the exclusion counts as a deletion"

    for device in (laptop, nas):
        device.kill_process()
        device.set_clock_offset(4 * DAY_S)
        device.start_process()
    wait_for_convergence(laptop, nas)
    if not wait_until(lambda: get_backup()["version_count"] <= PRIVATE_COUNT):
        raise RuntimeError("the deleted file did not expire")
    if get_backup()["version_count"] < PRIVATE_COUNT:
        return "copies of the excluded directory have expired"

    laptop.run_cli("volume", "include", f"{SOURCE}/private")
    wait_for_convergence(laptop, nas)
    nas.run_cli("backup", "wait")
    nas.kill_process()
    nas.start_process()
    if not wait_until(lambda: get_backup()["version_count"] == 0):
        return f"the former copies stay beside the new ones: {get_backup()}"
    return ""


run_case(find_violation)
