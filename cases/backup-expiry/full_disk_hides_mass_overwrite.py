"""An unusual change suspends expiry even if the disk is too full to record it (BAK4).

Trigger: the backup's disk has no free block, most files are overwritten, and an earlier version is due to expire.
"""

import time

from backups_support import (
    DAY_S, SOURCE, VAULT, fill_disk, list_backups, require, restart_with_clock, start_laptop_and_nas, wait_for_backups,
    write_files,
)
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

LETTERS = {f"letter-{index}.txt": f"letter {index}" for index in range(12)}


def find_violation(fixture):
    disk = fixture.create_file_system("disk", size_bytes=64 << 20)
    laptop, nas, docs = start_laptop_and_nas(fixture, LETTERS | {"draft.txt": "a draft"}, disk.mount_point / "vault")
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    (docs / "draft.txt").unlink()
    wait_for_backups(laptop, nas)
    require(wait_until(lambda: list_backups(nas)[0]["version_count"] == 1), "the deleted file is no version")

    if not IS_CONTROL:
        fill_disk(disk.mount_point / "filler")
    write_files(docs, {name: f"encrypted {name}" for name in LETTERS})
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)
    restart_with_clock(60 * DAY_S, laptop, nas)
    wait_for_convergence(laptop, nas)
    time.sleep(8)
    if not list((disk.mount_point / "vault").rglob("draft.*")):
        return "expected the version of draft.txt to stay until backup accept"


run_case(find_violation)
