#!/usr/bin/env python3
"""Writes the archive that cases/store/released_household_opens.py reads: the disks of a laptop, a NAS and a drive.

Run it once per release, as root, from the root of a checkout of that release. The argument is the archive's path.
Disk images keep inode numbers and birth times, so a later release sees an upgrade, and not a restore.
The keys in the archive belong to no real household.
"""

import json
import sys
import tempfile
import urllib.request
from pathlib import Path

from backups_support import write_files
from disk_support import Device
from household import wait_for_convergence
from network_support import run_command
from release_support import (
    DOCS,
    DOCS_DIRECTORY,
    IMAGE_NAMES,
    MOUNT_ROOT,
    TRAVEL,
    VAULT,
    describe_tree,
    list_versions,
    mount_images,
    take_snapshot,
    wait_for_backup,
)


def put_with_webdav(device: Device, path: str, text: str) -> None:
    headers = {"Authorization": f"Bearer {device.api['token']}"}
    request = urllib.request.Request(f"{device.api['url']}/dav{path}", text.encode(), headers, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


def populate_household(laptop: Device, nas: Device) -> dict:
    """Returns what a later release must show."""
    laptop.run_cli("init", "--name", "laptop")
    laptop.start_process()
    nas.run_cli("join", laptop.call_api("POST", "invitations")["code"], "--name", "nas")
    nas.start_process()
    names = ["edited.txt", "deleted.txt", "renamed.txt", "taxes/2024/café ☕.txt", "trips/rome.txt", "private/diary.txt"]
    names += [f"letters/{index}.txt" for index in range(40)]
    write_files(DOCS_DIRECTORY, {name: f"{name}\n" * (index + 1) for index, name in enumerate(names)})
    laptop.add_volume(DOCS_DIRECTORY)
    write_files(MOUNT_ROOT / "drive/travel", {"maps/route.gpx": "a route"})
    laptop.run_cli("volume", "add", MOUNT_ROOT / "drive/travel", "--name", "travel", "--portable")
    (MOUNT_ROOT / "nas/vault").mkdir()
    nas.run_cli("volume", "add", MOUNT_ROOT / "nas/vault", "--name", "vault", "--managed")
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)
    laptop.edit_entry(f"{DOCS}/renamed.txt", add_tags=["kept"], set={"note": "follows its file"})
    laptop.edit_entry(f"{TRAVEL}/maps/route.gpx", add_tags=["hike"])
    laptop.run_cli("volume", "exclude", f"{DOCS}/private")
    for text in "first upload", "second upload":
        put_with_webdav(laptop, f"{VAULT}/scan.txt", text)

    # The longest retention keeps the versions for as long as the archive is in use.
    laptop.run_cli("backup", "add", DOCS, "--to", VAULT, "--keep-days", "36500")
    wait_for_backup(laptop, nas)
    snapshots = [take_snapshot(laptop)]
    (DOCS_DIRECTORY / "edited.txt").write_text("edited on the release")
    (DOCS_DIRECTORY / "deleted.txt").unlink()
    (DOCS_DIRECTORY / "renamed.txt").rename(DOCS_DIRECTORY / "taxes/moved.txt")
    (DOCS_DIRECTORY / "trips").rename(DOCS_DIRECTORY / "journeys")
    wait_for_backup(laptop, nas)
    snapshots.append(take_snapshot(laptop))
    for device in laptop, nas:
        device.wait_for_comparison()
    wait_for_convergence(laptop, nas)
    return {"tree": describe_tree(nas), "versions": list_versions(nas), "snapshots": snapshots}


def write_fixture(archive_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        image_paths = [Path(directory, f"{name}.img") for name in IMAGE_NAMES]
        for image_path in image_paths:
            run_command("mkfs.ext4", "-q", "-N", "4096", "-O", "^has_journal", image_path, "1G")
        with mount_images(Path(directory)) as devices:
            Path(directory, "expected.json").write_text(json.dumps(populate_household(*devices)))
            for device in devices:
                # A paused device dials none of its saved addresses, whose ports may belong to other tests.
                device.run_cli("sync", "pause")
            for device in devices:
                device.stop_process()
                device.log_path.unlink()
            for name in IMAGE_NAMES:
                run_command("fstrim", MOUNT_ROOT / name)
        run_command("fallocate", "--dig-holes", image_paths[0])
        run_command("fallocate", "--dig-holes", image_paths[1])
        run_command("tar", "-cSJf", archive_path, "-C", directory, "expected.json", *(p.name for p in image_paths))


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
