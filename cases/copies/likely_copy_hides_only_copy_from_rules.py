"""A file is said to have a copy only if its content was compared; until then it counts as the only copy (A4, TRE7).

Trigger: a drive has an earlier version of a file over 4 MiB that was edited in place. It is scanned while the laptop is
off, and is unplugged before the laptop returns, so only 192 KiB of its file are ever read.
Cause (confirmed by reading): CopyGroups groups files by size and sample hash unless two digests disagree, and
`copies:`, `copy_count` and the selection of one entry per group ignore CopyGroups.areConfirmed.
--control leaves the drive attached.
"""
# Expected failure: expected both files, which differ in 1 MiB, in copies:1 and ext:db

import os

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import run_shell, wait_for_comparisons
from household import wait_for_convergence

LAPTOP_PATH = "/Devices/laptop/documents/accounts.db"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "documents/accounts.db", 8 << 20)
        run_shell("cp -a documents drive", root)
        with open(root / "documents/accounts.db", "r+b") as database:
            database.seek(1 << 20)
            database.write(os.urandom(1 << 20))
        laptop.add_volume(root / "documents")
        wait_for_comparisons(nas, laptop)
        laptop.stop_process()
        nas.call_api("POST", "volumes", {"path": str(root / "drive"), "name": "drive", "portable": True})
        nas.wait_for_comparison()
        if not IS_CONTROL:
            (root / "drive").rename(root / "unplugged")
        laptop.start_process()
        wait_for_convergence(nas, laptop)
        wait_for_comparisons(*([nas] if IS_CONTROL else []), laptop)
        wait_for_comparisons(*([nas] if IS_CONTROL else []), laptop)
        require(len(laptop.search_paths("ext:db show:copies")) == 2, "the two files are not listed")
        only_copies, listed_paths = laptop.search_paths("copies:1"), laptop.search_paths("ext:db")
        if LAPTOP_PATH not in only_copies or len(listed_paths) != 2:
            return (
                "expected both files, which differ in 1 MiB, in copies:1 and ext:db;"
                f" got {only_copies} and {listed_paths}"
            )


run_case(find_violation)
