"""`whereis --verify`, to be run before a file is deleted, hashes the copies that it shows (COP3, A4).

Trigger: the only other copy of a file is in a backup, and that copy is overwritten on the disk of its host.
Cause (confirmed by reading): CopyReports.collectFiles takes only `entries` and `uncompared_entries`, never `backups`.
--control leaves the backup intact.
"""
# Expected failure: expected no verified second copy

import json

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import wait_for_comparisons
from household import wait_for_convergence

TREE_PATH = "/Devices/laptop/documents/thesis.odt"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "documents/thesis.odt", 50_000)
        laptop.add_volume(root / "documents")
        (root / "vault").mkdir()
        nas.run_cli("volume", "add", root / "vault", "--name", "vault", "--managed")
        wait_for_convergence(nas, laptop)
        nas.run_cli("backup", "add", "/Devices/laptop/documents", "--to", "/Devices/nas/vault")
        nas.run_cli("backup", "wait")
        wait_for_comparisons(nas, laptop)
        copy_paths = list((root / "vault").rglob("thesis.odt"))
        require(len(copy_paths) == 1, f"the backup has the files {copy_paths}")
        if not IS_CONTROL:
            write_file(copy_paths[0], 50_000)
        result = laptop.run_cli("whereis", "--verify", "--json", TREE_PATH, check=False)
        report = json.loads(result.stdout or "{}")
        is_confirmed = result.returncode == 0 and report["device_count"] == 2
        if is_confirmed != IS_CONTROL:
            return (
                f"expected {'a' if IS_CONTROL else 'no'} verified second copy; got exit status {result.returncode},"
                f" match {report.get('match')!r} and {report.get('device_count')} devices"
            )


run_case(find_violation)
