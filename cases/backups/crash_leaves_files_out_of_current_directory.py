"""`current/` has the latest copy of each file at its path, usable without hometree (BAK6).

Trigger: the host is killed while it follows the rename of a directory; an unplugged drive does the same. After its
restart the backup is current, but `current/` lacks those files for good. They lie in
`versions/`, under their former paths and with a version in their names.

Cause (inferred): CopyStore.saveHistories saves the new Copy.currentPath before it moves the file, and nothing repeats a
move that did not happen.
"""

import time

from backups_support import SOURCE, VAULT, read_files, require, start_laptop_and_nas, wait_for_backups
from household import wait_until
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {f"scans/{index}.txt": str(index) for index in range(1500)})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    current_directory = next((fixture.root / "vault").glob("Backups/*/current"))

    (docs / "scans").rename(docs / "papers")
    deadline_s = time.monotonic() + 30
    while not (current_directory / "papers").exists():
        require(time.monotonic() < deadline_s, "the host did not follow the rename within 30 s")
    if IS_CONTROL:
        wait_until(lambda: read_files(current_directory) == read_files(docs))
    nas.kill_process()
    nas.start_process()
    wait_for_backups(laptop, nas)

    if not wait_until(lambda: read_files(current_directory) == read_files(docs), 120):
        return f"expected {len(read_files(docs))} files in current/, got {len(read_files(current_directory))}"


run_case(find_violation)
