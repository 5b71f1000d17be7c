"""`whereis` and `copies:` count a backup only if it holds the file (A4, BAK1), and `backup lost` lists what no backup
holds (BAK6).

Trigger: the managed volume's disk dies, and an empty one is mounted in its place. `volume list` advises `volume accept`
"if the files are really gone", which succeeds. Nothing is copied again, but `whereis` shows the backup as online and
`backup list` shows no missing file. After the laptop is retired, `backup lost` says that no file is lost.

Cause (inferred): `volume accept` writes a new marker but no .hometree/managed, so ManagedDirectory.openRoot refuses the
disk. The catalog is never opened, and nothing withdraws the replicated properties of the copies.
"""
# Expected failure: expected each file to be restored or listed by backup lost

import json
import shutil

from backups_support import (
    SOURCE, VAULT, require, restore_path, run_backup_wait, start_laptop_and_nas, wait_for_backups,
)
from household import wait_until
from network_support import IS_CONTROL, run_case

FILES = {"letter.txt": "a letter", "taxes/return.txt": "the return"}


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, FILES)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    nas.kill_process()
    if not IS_CONTROL:
        shutil.rmtree(fixture.root / "vault")
        (fixture.root / "vault").mkdir()
    nas.start_process()
    require(wait_until(lambda: nas.list_connected_peers() == ["laptop"]), "the devices did not reconnect")
    nas.run_cli("volume", "accept", "vault")
    wait_until(lambda: len(list((fixture.root / "vault").rglob("*.txt"))) == len(FILES), 20)
    run_backup_wait(laptop, timeout_s=30)

    laptop.kill_process()
    nas.run_cli("device", "retire", "laptop")
    lost_paths = {entry["path"] for entry in json.loads(nas.run_cli("backup", "lost", "--json").stdout)["entries"]}
    restore = restore_path(fixture, nas, SOURCE)
    if unreported := [path for path in FILES if path not in restore.files and f"{SOURCE}/{path}" not in lost_paths]:
        return f"expected each file to be restored or listed by backup lost, got neither for {unreported}"


run_case(find_violation)
