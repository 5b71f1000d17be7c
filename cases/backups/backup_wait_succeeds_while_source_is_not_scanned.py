"""`backup wait` does not report success while its own device knows that it has failed to record a file of the source.

The disk of the laptop's state directory is full, so its volume is `failed` and a new file is not listed. The state of a
backup is derived from the tree alone, and ignores the state of the source's volume. `--control` leaves the disk free.
"""
from network_support import run_case
from unscanned_backup_support import find_false_success

run_case(lambda fixture: find_false_success(fixture, waits_on_owner=True))
