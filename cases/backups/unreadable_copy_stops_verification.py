"""One copy with a damaged inode ends every verification of its backup, and the damaged copies keep counting.

Promise: docs/backups.md: the host reads all copies every 30 days, or on `backup verify`; a damaged copy stops counting
and is fetched again.
Trigger: the backup's ext4 disk loses the inode of one copy, so that stat fails with EUCLEAN. All other copies have
wrong bytes.
Cause: CopyStore.openCopy catches only NOT_FOUND, so isIntact throws. Scrubber.verifyHistories then discards the
findings of its whole step, and the reopened backup cancels the command with "the backup's volume is no longer
available". BackupHost.openCopy logs the same failure and reports no suspect, so a read does not reveal the copy either.
--control gives that copy wrong bytes too, and leaves its inode intact.
"""


import subprocess

from household import wait_for_convergence, wait_until
from network_support import enter_private_mount_namespace, run_command
from operator_support import IS_CONTROL, Household, run_case

SOURCE = "/Devices/laptop/docs"
FILE_COUNT = 6


def list_copied_names(device):
    return sorted(entry["name"] for entry in device.list_entries("search", rule="copies:2"))


def has_intact_copy(vault_directory, original):
    search = ["grep", "--recursive", "--quiet", "--no-messages", "--fixed-strings", original.read_text().strip()]
    return subprocess.run([*search, vault_directory]).returncode == 0


def find_violation():
    enter_private_mount_namespace()
    with Household() as household:
        image_path, mount_point = household.root / "disk.img", household.root / "disk"
        mount_point.mkdir()
        run_command("truncate", "--size=600M", image_path)
        run_command("mkfs.ext4", "-q", image_path)
        run_command("mount", "-o", "loop", image_path, mount_point)
        household.callback(subprocess.run, ["umount", "--lazy", mount_point])
        laptop, nas = household.add_devices("laptop", "nas")
        docs = household.create_files("docs", FILE_COUNT)
        laptop.add_volume(docs)
        (mount_point / "vault").mkdir()
        nas.run_cli("volume", "add", mount_point / "vault", "--name", "vault", "--managed")
        wait_for_convergence(laptop, nas)
        laptop.run_cli("backup", "add", SOURCE, "--to", "/Devices/nas/vault")
        laptop.run_cli("backup", "wait")
        if not wait_until(lambda: len(list_copied_names(laptop)) == FILE_COUNT):
            raise RuntimeError(f"copies:2 lists only {list_copied_names(laptop)}")

        nas.stop_process()
        copies = sorted(mount_point.glob("vault/Backups/*/current/*"))
        if len(copies) != FILE_COUNT:
            raise RuntimeError(f"the backup has the copies {copies}")
        for copy in copies:
            copy.write_bytes(bytes(copy.stat().st_size))
        inode = copies[2].stat().st_ino
        run_command("umount", mount_point)
        if not IS_CONTROL:
            run_command("debugfs", "-w", "-R", f"clri <{inode}>", image_path)
        run_command("mount", "-o", "loop", image_path, mount_point)
        nas.start_process()
        wait_for_convergence(laptop, nas)

        verification = nas.run_cli("backup", "verify", check=False)

        def list_miscounted_names():
            """Returns the files that count a backup, although it holds no readable copy with their bytes."""
            return [
                name for name in list_copied_names(laptop) if not has_intact_copy(mount_point / "vault", docs / name)
            ]

        if not wait_until(lambda: not list_miscounted_names(), 15):
            return (
                f"the backup still counts damaged copies of {list_miscounted_names()}; `backup verify` exited with "
                f"{verification.returncode} ({verification.stderr.strip()}), and `backup wait` with "
                f"{laptop.run_cli('backup', 'wait', check=False).returncode}"
            )


run_case(find_violation)
