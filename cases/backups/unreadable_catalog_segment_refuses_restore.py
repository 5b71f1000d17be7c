"""One catalog segment with a damaged inode makes the whole backup unreadable, although its copies still count.

Promise: docs/backups.md: a backed-up file opens while its owner is away, and `restore` writes it.
Trigger: the backup's ext4 disk loses the inode of the oldest segment, so that stat fails with EUCLEAN. Every copy, and
the catalog's index in the host's store, is intact.
Cause: the constructor of Catalog lists its directory with each entry's attributes, and the failure of one entry fails
the listing. The backup is never opened, although the index has applied that segment and would not read it.
--control overwrites that segment with zeros instead.
"""


from household import wait_for_convergence
from network_support import run_command
from operator_support import IS_CONTROL, Household, run_case
from scrub_support import FILE_COUNT, SOURCE, list_copied_names, start_backup_on_image


def find_violation():
    with Household() as household:
        laptop, nas, image_path, mount_point = start_backup_on_image(household)
        nas.stop_process()
        segment_path = min(mount_point.glob("vault/Backups/*/catalog/*"))
        inode = segment_path.stat().st_ino
        if IS_CONTROL:
            segment_path.write_bytes(bytes(segment_path.stat().st_size))
        run_command("umount", mount_point)
        if not IS_CONTROL:
            run_command("debugfs", "-w", "-R", f"clri <{inode}>", image_path)
        run_command("mount", "-o", "loop", image_path, mount_point)
        nas.start_process()
        wait_for_convergence(laptop, nas)
        nas.rescan_volumes()

        output_directory = household.root / "restored"
        restore = laptop.run_cli("backup", "restore", SOURCE, output_directory, check=False)
        restored_count = len(list(output_directory.glob("*.txt")))
        if restored_count < FILE_COUNT:
            return (
                f"{FILE_COUNT - restored_count} intact copies are not restored, while copies:2 counts "
                f"{len(list_copied_names(laptop))}: {restore.stderr.strip()}"
            )


run_case(find_violation)
