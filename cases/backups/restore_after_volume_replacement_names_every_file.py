"""A restore that writes the content of that time exits with 0 (BAK3).

Trigger: a disk fails. Its volume is removed, and a new disk is added under the same name. A restore of a time before
the failure writes the right files, but names each as uncertain and exits with 3. Release 0.4.0 exits with 0.

Cause: no revision of a file explains why it left the source, so SourceComparison.deriveSpans marks it as uncertain from
the first unseen change of any kind, which can be the backup's own report, instead of from the volume's removal.
"""

import shutil

from backups_support import SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from household import wait_for_convergence
from network_support import IS_CONTROL, run_case

FILES = {"letter.txt": "a letter", "taxes/2024.txt": "the taxes"}


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, FILES)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    before_failure = mark_time()

    laptop.run_cli("volume", "remove", "docs")
    shutil.rmtree(docs)
    wait_for_convergence(laptop, nas)
    if not IS_CONTROL:
        laptop.add_volume(docs)
        wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, SOURCE, "--before", before_failure)
    if (restore.status, restore.files) != (0, FILES):
        return f"expected the files with status 0, got {restore}"


run_case(find_violation)
