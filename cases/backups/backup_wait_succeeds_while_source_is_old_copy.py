"""`backup wait` "fails while a volume cannot record changes" (docs/backups.md).

The laptop's directory is restored from an earlier copy, so its volume is `old_copy`, and a new file is not listed.
`VolumeScanner.findRecordingProblem` knows only the states `failed` and `waiting`. `--control` restores nothing.
"""
import shutil

from core_support import IS_CONTROL, create_volume, stop_process
from household import wait_for_convergence, wait_until
from network_support import run_case

SOURCE_PATH = "/Devices/laptop/docs"


def find_violation(fixture):
    nas = fixture.start_device("nas")
    laptop = fixture.start_device("laptop", nas)
    docs, vault, earlier = (fixture.root / name for name in ("docs", "vault", "earlier"))
    create_volume(laptop, docs, ["old.txt"])
    vault.mkdir()
    nas.call_api("POST", "volumes", {"path": str(vault), "name": "vault", "managed": True})
    wait_for_convergence(nas, laptop)
    laptop.call_api("PUT", "backups", path=SOURCE_PATH, to="/Devices/nas/vault")
    shutil.copytree(docs, earlier)
    (docs / "later.txt").write_text("later")
    laptop.rescan_volumes()
    assert wait_until(lambda: laptop.call_api("GET", "backups")["backups"][0]["state"] == "current", 120)
    stop_process(laptop)
    if not IS_CONTROL:
        shutil.rmtree(docs)
        earlier.rename(docs)
    (docs / "new.txt").write_text("new")
    laptop.start_process()
    wait_for_convergence(nas, laptop)

    laptop.send_request("POST", "volumes/rescan")
    result = laptop.run_cli("backup", "wait", SOURCE_PATH, check=False)
    if result.returncode == 0 and not list(vault.rglob("new.txt")):
        states = [volume["state"] for volume in laptop.get_status()["volumes"] if volume["name"] == "docs"]
        return f"backup wait exits with 0, but new.txt has no copy and its volume is {states}: {result.stdout!r}"


run_case(find_violation)
