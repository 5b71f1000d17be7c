"""A restore gives the files of that time, and names each absent one with exit status 3 (BAK3). Only the copies of an
excluded directory are kept from other devices (BAK5).

Trigger: any device stops sharing any directory, here the desktop one of its own. From then on, a restore on a third
device silently omits every file that was deleted earlier, from any backup, and exits with 0. A restart of the host
extends that to the files deleted since.

Cause (inferred): BackupHost.isVisibleTo uses ExcludedContentEvictor.isWithdrawn, which takes every compact tombstone
before the last row of its search for an exclusion. That is harmless for a cache, but not for a backup.
"""
# Expected failure: expected status 0 and ['kept.txt', 'letter.txt', 'taxes/2023.txt']

from backups_support import (
    SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups, write_files,
)
from network_support import IS_CONTROL, run_case

FILES = {"kept.txt": "kept", "taxes/2023.txt": "the return of 2023", "letter.txt": "a letter"}


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, FILES)
    desktop = fixture.start_device("desktop", laptop)
    write_files(fixture.root / "games", {"private/save.txt": "unrelated", "readme.txt": "unrelated too"})
    desktop.add_volume(fixture.root / "games")
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas, desktop)
    before_deletion = mark_time()
    (docs / "taxes/2023.txt").unlink()
    (docs / "letter.txt").unlink()
    wait_for_backups(laptop, nas, desktop)

    if not IS_CONTROL:
        desktop.run_cli("volume", "exclude", "/Devices/desktop/games/private")
    wait_for_backups(laptop, nas, desktop)
    restore = restore_path(fixture, desktop, SOURCE, "--before", before_deletion)
    if (restore.status, restore.files) != (0, FILES):
        return f"expected status 0 and {sorted(FILES)}, got status {restore.status} and {sorted(restore.files)}"


run_case(find_violation)
