"""docs/guides/stolen-device.md, from its first step to its last, returns the household's tree (BAK1, BAK3, BAK6, TRE7).

A laptop with tagged photos and documents is stolen. Afterwards `backup lost` names only
the volume without a backup, a new laptop has each other file as it was, and the rule folders list what they did before.
There is no trigger to leave out, so --control does the same.
"""

import json
import random

from backups_support import SOURCE, VAULT, require, start_laptop_and_nas, write_files
from household import wait_for_convergence, wait_until
from network_support import run_case
from user_support import write_photos

FOLDER_RULES = {"/Photos": "kind:photo", "/Taxes": "tag:taxes"}


def describe_disk(directory):
    """Returns the bytes, mode and mtime in milliseconds of each file, and None for each directory."""
    return {
        path.relative_to(directory): (
            (path.read_bytes(), path.stat().st_mode, path.stat().st_mtime_ns // 1_000_000) if path.is_file() else None
        )
        for path in directory.rglob("*")
        if ".hometree" not in path.parts
    }


def describe_folders(device):
    return {
        folder: [
            (entry["name"], entry.get("tags"), device.send_request("GET", "content", id=entry["id"])[1])
            for entry in device.call_api("GET", "list", path=folder)["entries"]
        ]
        for folder in FOLDER_RULES
    }


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"taxes/return.txt": "the return", "letter.txt": "a letter"})
    write_photos(docs / "camera", 3)
    (docs / "camera/panorama.jpg").write_bytes(random.Random(0).randbytes(5 << 20))
    (docs / "empty").mkdir()
    (docs / "letter.txt").chmod(0o600)
    write_files(fixture.root / "scratch", {"draft.txt": "in no backup"})
    laptop.add_volume(fixture.root / "scratch")
    laptop.run_cli("tag", "add", f"{SOURCE}/taxes/return.txt", "taxes")
    for folder, rule in FOLDER_RULES.items():
        laptop.run_cli("folder", "create", folder, "--rule", rule)

    key_path = fixture.root / "recovery-key"
    laptop.run_cli("recovery-key", "create", key_path)
    wait_for_convergence(laptop, nas)
    nas.run_cli("recovery-key", "confirm")
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    laptop.run_cli("backup", "wait")
    wait_for_convergence(laptop, nas)
    expected_disk, expected_folders = describe_disk(docs), describe_folders(nas)
    require([len(entries) for entries in expected_folders.values()] == [4, 1], "the folders lack files")

    laptop.kill_process()
    nas.run_cli("device", "retire", "laptop", "--recovery-key", key_path)
    nas.run_cli("relay", "list")
    lost_paths = [entry["path"] for entry in json.loads(nas.run_cli("backup", "lost", "--json").stdout)["entries"]]
    if lost_paths != ["/Devices/laptop/scratch/draft.txt"]:
        return f"backup lost: expected only the file without a backup, got {lost_paths}"
    replacement = fixture.start_device("replacement", nas)
    wait_for_convergence(nas, replacement)
    restored = fixture.root / "new" / "docs"
    replacement.run_cli("backup", "restore", SOURCE, restored)
    if describe_disk(restored) != expected_disk:
        return f"backup restore: expected the files as they were, got {sorted(map(str, describe_disk(restored)))}"

    replacement.run_cli("volume", "add", restored, "--name", "docs")
    replacement.run_cli("backup", "add", "/Devices/replacement/docs", "--to", VAULT)
    replacement.run_cli("backup", "wait", "/Devices/replacement/docs")
    wait_for_convergence(nas, replacement)
    for device in (replacement, nas):
        if not wait_until(lambda: describe_folders(device) == expected_folders, 120):
            names = {folder: device.list_names(folder) for folder in FOLDER_RULES}
            return f"{device.name}: expected the folders as they were before the theft, got {names}"
    restored_return = "/Devices/replacement/docs/taxes/return.txt"
    if not wait_until(lambda: replacement.stat_path(restored_return).get("tags") == ["taxes"]):
        return f"expected the tag on the restored file, got {replacement.stat_path(restored_return)}"


run_case(find_violation)
