"""Restored files get their permissions (BAK3).

Trigger: while its device is stopped, a file that has a backup is made private and renamed. Another file has its size.
A restore gives it the earlier mode, so it is readable by all.
Cause (confirmed by reading): EntryRecorder.mayHaveRestrictedCopy requires Fields.SHA256, which CopyPublisher does not
write for a file whose digest a comparison has put into Fields.FINGERPRINT.
--control does not rename the file.
"""

import os
import stat

from backups_support import SOURCE, VAULT, start_laptop_and_nas, wait_for_backups
from household import wait_until
from network_support import IS_CONTROL, run_case

NAME = "notes.txt" if IS_CONTROL else "passwords.txt"


def find_violation(fixture):
    os.umask(0o022)
    laptop, nas, docs = start_laptop_and_nas(fixture, {"notes.txt": "text one", "other.txt": "text two"})
    laptop.rescan_volumes()
    wait_until(lambda: not laptop.call_api("GET", "status")["comparing"])
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    laptop.kill_process()
    (docs / "notes.txt").chmod(0o600)
    if not IS_CONTROL:
        (docs / "notes.txt").rename(docs / NAME)
    laptop.start_process()
    laptop.rescan_volumes()
    wait_for_backups(laptop, nas)

    laptop.kill_process()
    nas.run_cli("backup", "restore", SOURCE, fixture.root / "restored")
    if (mode := oct(stat.S_IMODE((fixture.root / "restored" / NAME).stat().st_mode))) != "0o600":
        return f"expected the mode 0o600, got {mode}"


run_case(find_violation)
