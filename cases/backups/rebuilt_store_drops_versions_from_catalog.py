"""After the host's store was rebuilt, a restore silently omits files that the backup's intact disk holds.

Promise: docs/backups.md: `restore` gives the content of that time and names each absent file, with exit status 3; a
version stays for the retention. docs/operations.md: with both copies of the store damaged, the device catches up.
Trigger: one block of the catalog's index is damaged in both copies of the host's store. The backup's disk is intact.
Cause: StoreOpener.salvageStore keeps the rest of KeySpace.BACKUP, with the name of the last applied segment, so Catalog
takes the index for complete and replays no segment. The next scrub calls compactSegments, which writes that index as
the new catalog and deletes the intact segments, so the omission becomes permanent.
--control damages only one copy of the store.
"""


import datetime
import os

from core_support import flip_bit
from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case

SOURCE = "/Devices/laptop/docs"
FILE_COUNT = 400


def damage_index_block(store_directory, stem):
    """Flips a bit in the stored history of the file `stem`.txt. Only the catalog's index has its version path."""
    damaged_count = 0
    for table_path in store_directory.glob("*.sst"):
        content = table_path.read_bytes()
        offset = content.find(f"/{stem}.".encode())
        if offset >= 0:
            flip_bit(table_path, offset)
            damaged_count += 1
    if not damaged_count:
        raise RuntimeError(f"no table in {store_directory} has the history of {stem}.txt")


def find_violation():
    with Household() as household:
        laptop, nas = household.add_devices("laptop", "nas")
        docs = household.create_files("docs", FILE_COUNT)
        laptop.add_volume(docs)
        (household.root / "vault").mkdir()
        nas.run_cli("volume", "add", household.root / "vault", "--name", "vault", "--managed")
        wait_for_convergence(laptop, nas)
        laptop.run_cli("backup", "add", SOURCE, "--to", "/Devices/nas/vault")
        laptop.run_cli("backup", "wait")
        expected_names = {path.name for path in docs.glob("*.txt")}
        restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        # The index is ordered by file ID. The salvage drops all of it if its first or last block is damaged.
        entries = sorted(laptop.list_entries(path=SOURCE), key=lambda entry: int(entry["id"].split("-")[1]))
        deleted_path = docs / entries[FILE_COUNT // 2]["name"]
        deleted_path.unlink()
        laptop.rescan_volumes()
        if not wait_until(lambda: any(household.root.glob(f"vault/Backups/*/versions/*/{deleted_path.stem}.*"))):
            raise RuntimeError(f"the copy of {deleted_path.name} did not become a version")
        wait_for_convergence(laptop, nas)

        nas.stop_process()
        for name in ["store"] if IS_CONTROL else ["store", "store-mirror"]:
            damage_index_block(nas.home / name, deleted_path.stem)
        nas.start_process()
        wait_for_convergence(laptop, nas)
        laptop.run_cli("backup", "wait")
        nas.run_cli("backup", "verify")

        output_directory = household.root / "restored"
        restore = laptop.run_cli("backup", "restore", SOURCE, output_directory, "--before", restore_time, check=False)
        absent_names = sorted(expected_names - set(os.listdir(output_directory)))
        if absent_names:
            return f"the restore omits {absent_names[:5]}, and exits with {restore.returncode}: {restore.stderr!r}"


run_case(find_violation)
