"""`backup wait` on the backup's host does not report success while the connected owner cannot record a new file.

The disk of the laptop's state directory is full. Only the laptop knows that its volume is `failed`, and the host does
not ask it. `--control` leaves the disk free.
"""
# Expected failure: backup wait exits with 0, but new.txt has no copy

from network_support import run_case
from unscanned_backup_support import find_false_success

run_case(lambda fixture: find_false_success(fixture, waits_on_owner=False))
