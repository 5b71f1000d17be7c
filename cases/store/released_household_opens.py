"""What 0.4.0 stored opens whole: the tree, an exclusion, a portable drive, uploads with versions, and a backup.

The archive comes from support/write_household_fixture.py. After the upgrade the laptop is away while its files are
renamed, edited and deleted, returns, and is retired. Each restore equals the disk at its time, or exits with status 3
and says what differs. --control keeps the laptop connected.
"""

import json
import tempfile
from pathlib import Path

from backups_support import require
from disk_support import IS_CONTROL, Device, run_case
from household import wait_for_convergence, wait_until
from network_support import find_free_port, run_command
from release_support import (
    DOCS,
    DOCS_DIRECTORY,
    MOUNT_ROOT,
    TRAVEL,
    VAULT,
    describe_tree,
    list_versions,
    mount_images,
    read_texts,
    take_snapshot,
    wait_for_backup,
)

ARCHIVE_PATH = Path("cases/fixtures/household-36c0bc8c.tar.xz")


def connect_devices(laptop: Device, nas: Device) -> None:
    for device in laptop, nas:
        device.peer_port = find_free_port()
        device.start_process()
    laptop.run_cli("device", "address", "add", "nas", f"127.0.0.1:{nas.peer_port}")
    for device in laptop, nas:
        device.run_cli("sync", "resume")
    wait_for_convergence(laptop, nas)
    for device in laptop, nas:
        device.rescan_volumes()
    wait_for_convergence(laptop, nas)


def find_stored_state_violation(laptop: Device, nas: Device, expected: dict) -> str | None:
    for device in laptop, nas:
        tree = describe_tree(device)
        if paths := sorted(path for path in tree | expected["tree"] if tree.get(path) != expected["tree"].get(path)):
            return f"{device.name} lists {paths[0]} as {tree.get(paths[0])}, expected {expected['tree'].get(paths[0])}"
        if (versions := list_versions(device)) != expected["versions"]:
            return f"{device.name} lists the versions {versions}, expected {expected['versions']}"
    if (text := nas.run_cli("cat", f"{TRAVEL}/maps/route.gpx").stdout) != "a route":
        return f"the drive's file reads {text!r}"
    nas.run_cli("versions", "restore", f"{VAULT}/scan.txt", expected["versions"][0]["version"])
    if (text := (MOUNT_ROOT / "nas/vault/scan.txt").read_text()) != "first upload":
        return f"the restored upload reads {text!r}"
    return None


def find_restore_violation(nas: Device, timestamp: str, expected_texts: dict, is_complete: bool) -> str | None:
    """`is_complete` says that the host has copied all content of that time."""
    output_directory = Path(tempfile.mkdtemp(dir=MOUNT_ROOT))
    result = nas.run_cli("backup", "restore", DOCS, output_directory, "--before", timestamp, check=False)
    texts = read_texts(output_directory)
    differing_paths = sorted(path for path in texts | expected_texts if texts.get(path) != expected_texts.get(path))
    unnamed_paths = [path for path in differing_paths if Path(path).name not in result.stderr]
    expected_statuses = (3,) if differing_paths else (0, 3)
    if unnamed_paths or result.returncode not in expected_statuses or (is_complete and differing_paths):
        return f"the restore of {timestamp} differs in {differing_paths}, with {result.returncode}: {result.stderr}"
    return None


def change_files_while_away(laptop: Device) -> tuple[str, dict]:
    """Returns a snapshot between two rounds of changes."""
    if not IS_CONTROL:
        laptop.run_cli("sync", "pause")
    (DOCS_DIRECTORY / "taxes").rename(DOCS_DIRECTORY / "finances")
    (DOCS_DIRECTORY / "letters/0.txt").write_text("the first edit")
    (DOCS_DIRECTORY / "letters/1.txt").unlink()
    snapshot = take_snapshot(laptop)
    (DOCS_DIRECTORY / "letters/0.txt").write_text("the second edit, which is longer")
    (DOCS_DIRECTORY / "letters/2.txt").rename(DOCS_DIRECTORY / "finances/letter.txt")
    laptop.rescan_volumes()
    laptop.run_cli("sync", "resume")
    return snapshot


def find_violation() -> str | None:
    with tempfile.TemporaryDirectory() as directory:
        run_command("tar", "-xf", ARCHIVE_PATH, "-C", directory)
        expected = json.loads(Path(directory, "expected.json").read_text())
        with mount_images(Path(directory)) as (laptop, nas):
            connect_devices(laptop, nas)
            if violation := find_stored_state_violation(laptop, nas, expected):
                return violation
            wait_for_backup(laptop, nas)
            away_snapshot = change_files_while_away(laptop)
            wait_for_backup(laptop, nas)
            final_snapshot = take_snapshot(laptop)
            wait_for_backup(laptop, nas)
            require(wait_until(lambda: describe_tree(laptop) == describe_tree(nas)), "the trees differ")
            laptop.stop_process()
            nas.run_cli("device", "retire", "laptop")
            for snapshot in *expected["snapshots"], away_snapshot, final_snapshot:
                if violation := find_restore_violation(nas, *snapshot, is_complete=snapshot is not away_snapshot):
                    return violation
            old_time = expected["snapshots"][-1][0]
            result = nas.run_cli("backup", "restore", DOCS, Path(directory, "old"), "--before", old_time, check=False)
            if result.returncode != 3 or "an earlier hometree recorded that time" not in result.stderr:
                return f"a time that the old catalog cannot prove gave {result.returncode}: {result.stderr}"
    return None


run_case(find_violation)
