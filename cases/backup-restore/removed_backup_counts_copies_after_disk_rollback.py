"""A removed backup counts copies that its rolled-back disk lacks, also after `backup verify`.

Promise: docs/promises.md, A4: a file is said to have a copy only if separate storage holds its content.
docs/backups.md: the copies of a removed backup stay and serve reads, and `backup verify` reads all copies.
Trigger: a backup is removed, and its managed volume is then replaced by an earlier snapshot.
Cause: a backup's writes do not advance the volume's marker, so the snapshot is no `old_copy`. Catalog rebuilds its
index from the older segments, but only a plan compares the published properties with it, and OpenBackup.updatePlan
skips a stopped backup. The scrub reads only what the catalog has.
--control leaves the backup running.
"""


import shutil

from household import wait_for_convergence, wait_until
from network_support import run_command
from operator_support import IS_CONTROL, Household, run_case
from scrub_support import SOURCE, list_copied_names


def find_violation():
    with Household() as household:
        laptop, nas = household.add_devices("laptop", "nas")
        docs, vault, snapshot = household.create_files("docs", 5), household.root / "vault", household.root / "snapshot"
        laptop.add_volume(docs)
        vault.mkdir()
        nas.run_cli("volume", "add", vault, "--name", "vault", "--managed")
        wait_for_convergence(laptop, nas)
        laptop.run_cli("backup", "add", SOURCE, "--to", "/Devices/nas/vault")
        laptop.run_cli("backup", "wait")
        nas.stop_process()
        run_command("cp", "--archive", vault, snapshot)
        nas.start_process()

        (docs / "new.txt").write_text("new")
        (docs / "file-0.txt").write_text("changed")
        laptop.rescan_volumes()
        wait_for_convergence(laptop, nas)
        laptop.run_cli("backup", "wait")
        if not IS_CONTROL:
            laptop.run_cli("backup", "remove", SOURCE)
        wait_for_convergence(laptop, nas)
        nas.stop_process()
        shutil.rmtree(vault)
        snapshot.rename(vault)
        nas.start_process()
        wait_for_convergence(laptop, nas)
        nas.run_cli("volume", "accept", "vault")
        verification = nas.run_cli("backup", "verify", check=False)

        def list_miscounted_names():
            counted_names = list_copied_names(laptop)
            try:
                contents = {path.read_bytes() for path in vault.glob("Backups/**/*.txt")}
            except FileNotFoundError:  # The host has just moved a copy.
                contents = set()
            return [name for name in counted_names if (docs / name).read_bytes() not in contents]

        if not wait_until(lambda: not list_miscounted_names(), 10):
            return (
                f"copies:2 counts absent copies of {list_miscounted_names()}, "
                f"and `backup verify` exited with {verification.returncode}"
            )


run_case(find_violation)
