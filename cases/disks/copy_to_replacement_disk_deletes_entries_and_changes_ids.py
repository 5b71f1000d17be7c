"""An exchanged root deletes nothing (VOL4), and a copy with new inode numbers keeps its file IDs (IDN1).

Trigger: a volume's disk is replaced by an empty one at the same path, and `rsync -a` copies the old disk to it while
the device runs. rsync writes `.hometree` first.
Cause (confirmed by reading): VolumeGuard.checkMarker accepts a current marker on another root without comparing any
entry, so each file that has not arrived yet is recorded as deleted, and later as new.
--control copies `.hometree` last.
"""
# Expected failure: expected all 200 files to stay listed with their IDs

import subprocess
import time

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import run_shell

DIRECTORY_COUNT = 10
FILES_PER_DIRECTORY = 20
FILE_BYTES = 5000


def list_ids(device):
    entries = device.call_api("GET", "search", rule="ext:jpg show:copies", limit=10000)["entries"]
    return {entry["path"]: entry["id"] for entry in entries}


def find_violation():
    with start_household("nas") as (root, nas):
        for index in range(DIRECTORY_COUNT * FILES_PER_DIRECTORY):
            write_file(root / f"photos/{2000 + index % DIRECTORY_COUNT}/{index}.jpg", FILE_BYTES + index)
        nas.add_volume(root / "photos")
        nas.wait_for_comparison()
        old_ids = list_ids(nas)
        run_shell("mv photos old-disk; mkdir photos", root)
        options = ["--exclude=.hometree"] if IS_CONTROL else []
        min_count = len(old_ids)
        with subprocess.Popen(["rsync", "-a", "--bwlimit=80", *options, "old-disk/", "photos/"], cwd=root) as rsync:
            while rsync.poll() is None:
                min_count = min(min_count, len(list_ids(nas)))
                time.sleep(0.2)
        require(rsync.returncode in (0, 24), f"rsync exited with {rsync.returncode}")
        if IS_CONTROL:
            run_shell("cp -a old-disk/.hometree photos", root)
        nas.run_cli("volume", "accept", "photos")
        new_ids = list_ids(nas)
        changed_count = sum(new_ids.get(path) != file_id for path, file_id in old_ids.items())
        if min_count < len(old_ids) or changed_count:
            return (
                f"expected all {len(old_ids)} files to stay listed with their IDs; the tree listed only {min_count}"
                f" during the copy, and {changed_count} have new IDs"
            )


run_case(find_violation)
