"""After an interrupted `backup remove --delete-copies`, the backup that is added again counts the deleted copies.

Promise: docs/backups.md: `backup wait` ends once every file has a current copy, and only such a copy counts.
Trigger: the host is killed while it deletes the copies. After its restart, `backup add` resumes the backup.
Cause: CopyStore.deleteAll deletes the backup's subdirectories in the order of their listing, so `current/` can go
before `catalog/`, and nothing records that a deletion has begun. The surviving catalog is replayed and published, and
no scrub is due for 30 days.
--control kills the host after the deletion has ended.
"""


import contextlib
import os
import subprocess
import threading
import time

from household import wait_for_convergence
from network_support import enter_private_mount_namespace, run_command
from operator_support import IS_CONTROL, Household, run_case

SOURCE, TARGET = "/Devices/laptop/docs", "/Devices/nas/vault"
FILE_COUNT = 600
# With this seed, ext4 lists "current" before "catalog", as it does with half of all seeds.
HASH_SEED = "00000000-0000-4000-8000-000000000004"


def wait_for_partial_deletion(directory, deletion):
    while deletion.is_alive():
        with contextlib.suppress(FileNotFoundError):
            if len(os.listdir(directory)) < 0.8 * FILE_COUNT:
                return
        time.sleep(0.001)


def find_violation():
    enter_private_mount_namespace()
    with Household() as household:
        image_path, mount_point = household.root / "disk.img", household.root / "disk"
        mount_point.mkdir()
        run_command("truncate", "--size=600M", image_path)
        run_command("mkfs.ext4", "-q", "-E", f"hash_seed={HASH_SEED}", image_path)
        run_command("mount", "-o", "loop", image_path, mount_point)
        household.callback(subprocess.run, ["umount", "--lazy", mount_point])
        laptop, nas = household.add_devices("laptop", "nas")
        for index in range(FILE_COUNT):
            household.create_files(f"docs/{index}", 1)
        laptop.add_volume(household.root / "docs")
        (mount_point / "vault").mkdir()
        nas.run_cli("volume", "add", mount_point / "vault", "--name", "vault", "--managed")
        wait_for_convergence(laptop, nas)
        laptop.run_cli("backup", "add", SOURCE, "--to", TARGET)
        laptop.run_cli("backup", "wait")

        (current_directory,) = mount_point.glob("vault/Backups/*/current")
        deletion = threading.Thread(
            target=lambda: nas.run_cli("backup", "remove", SOURCE, "--delete-copies", check=IS_CONTROL)
        )
        deletion.start()
        if IS_CONTROL:
            deletion.join()
        else:
            wait_for_partial_deletion(current_directory, deletion)
        nas.kill_process()
        deletion.join()
        nas.start_process()
        wait_for_convergence(laptop, nas)

        laptop.run_cli("backup", "add", SOURCE, "--to", TARGET)
        if laptop.run_cli("backup", "wait", check=False).returncode == 0:
            time.sleep(5)  # Shows that no scrub follows.
            copy_count = len(list(mount_point.glob("vault/Backups/**/*.txt")))
            if copy_count < FILE_COUNT:
                counted_count = len(laptop.list_entries("search", rule="copies:2"))
                return (
                    f"`backup wait` exited with 0 and copies:2 lists {counted_count} files, "
                    f"but {copy_count} of {FILE_COUNT} copies are on the disk"
                )


run_case(find_violation)
