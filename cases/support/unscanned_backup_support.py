"""Runs `backup wait` while the owner of the source cannot record a new file."""

from core_support import IS_CONTROL, create_volume
from household import wait_for_convergence, wait_until
from network_support import Fixture
from unscanned_support import exhaust_state_disk

SOURCE_PATH = "/Devices/laptop/docs"


def find_false_success(fixture: Fixture, waits_on_owner: bool) -> str | None:
    state_disk = fixture.create_file_system("disk", size_bytes=128 << 20)
    nas = fixture.start_device("nas")
    laptop = fixture.start_device("laptop", nas, home=state_disk.mount_point / "home")
    wait_for_convergence(nas, laptop)
    file_id = create_volume(laptop, fixture.root / "docs", ["old.txt"])["old.txt"]
    (vault := fixture.root / "vault").mkdir()
    nas.call_api("POST", "volumes", {"path": str(vault), "name": "vault", "managed": True})
    wait_for_convergence(nas, laptop)
    laptop.call_api("PUT", "backups", path=SOURCE_PATH, to="/Devices/nas/vault")
    assert wait_until(lambda: laptop.call_api("GET", "backups")["backups"][0]["state"] == "current", 120)
    if not IS_CONTROL:
        exhaust_state_disk(laptop, state_disk.mount_point, file_id)

    (fixture.root / "docs" / "new.txt").write_text("new")
    laptop.send_request("POST", "volumes/rescan")
    result = (laptop if waits_on_owner else nas).run_cli("backup", "wait", SOURCE_PATH, check=False)
    if result.returncode == 0 and not list(vault.rglob("new.txt")):
        states = [volume["state"] for volume in laptop.get_status()["volumes"] if volume["name"] == "docs"]
        return f"backup wait exits with 0, but new.txt has no copy and its volume is {states}: {result.stdout!r}"
    return None
