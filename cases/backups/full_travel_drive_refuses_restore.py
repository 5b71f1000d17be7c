"""A backed-up file opens while its owner is away, and can be restored (BAK1, BAK3). A full disk only makes new copies
wait (BAK4).

Trigger: the backup's travel drive is full when it is plugged into another device, and the laptop is gone.
`backup restore` is refused with "the backup's volume is not attached; plug in or mount its drive". A write-protected
drive does the same.

Cause (inferred): a portable volume that cannot be written is `waiting`. ManagedVolumes.findDirectory returns nothing
for it, so BackupWorker closes the catalog, also for reading.
"""

from backups_support import SOURCE, add_vault, fill_disk, restore_path, wait_for_backups, write_files
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

FILES = {"letter.txt": "a letter", "taxes/return.txt": "the return"}


def find_violation(fixture):
    drive = fixture.create_file_system("drive", size_bytes=32 << 20)
    laptop = fixture.start_device("laptop")
    desktop = fixture.start_device("desktop", laptop)
    write_files(fixture.root / "docs", FILES)
    laptop.add_volume(fixture.root / "docs")
    add_vault(laptop, drive.mount_point / "travel", "--portable")
    wait_for_convergence(laptop, desktop)
    laptop.run_cli("backup", "add", SOURCE, "--to", "/Devices/travel")
    wait_for_backups(laptop, desktop)
    laptop.kill_process()
    if not IS_CONTROL:
        fill_disk(drive.mount_point / "filler")
    volume_options = ["--name", "travel", "--managed", "--portable", "--no-wait"]
    addition = desktop.run_cli("volume", "add", drive.mount_point / "travel", *volume_options, check=False)

    wait_until(lambda: desktop.send_request("GET", "content", path=f"{SOURCE}/letter.txt")[0] == 200)
    restore = restore_path(fixture, desktop, SOURCE)
    if restore.files != FILES:
        return f"expected {sorted(FILES)} from the attached drive, got {restore} {addition.stderr.strip()}"


run_case(find_violation)
