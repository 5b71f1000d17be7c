"""Restored files get their names on disk (BAK3).

Trigger: a file and its directory have Latin-1 names, as on old disks and in unpacked archives. They are restored as
"M%FCller/caf%E9.txt", with exit status 0 and no notice.

Cause (inferred): SourceFiles.locateRow stores Names.decodeName, the form for display, in the catalog, which cannot be
told from a name that contains "%E9".
"""

import os

from backups_support import SOURCE, VAULT, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    path = os.fsdecode("M\u00fcller/caf\u00e9.txt".encode("utf-8" if IS_CONTROL else "latin-1"))
    files = {path: "text", "100%E9.txt": "a name that spells an escape"}
    laptop, nas, _ = start_laptop_and_nas(fixture, files)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, SOURCE)
    if (restore.status, restore.files) != (0, files):
        return f"expected {os.fsencode(path)}, got {list(map(os.fsencode, restore.files))} and status {restore.status}"


run_case(find_violation)
