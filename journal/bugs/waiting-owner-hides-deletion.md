# A waiting owner let `whereis` confirm a deleted copy

- **Found by** an independent check of clients' requests. Version 0.4.0 passes.
- **Symptom.** While a restored device's volume waited, `whereis` confirmed a copy that had been deleted there, and caches served the bytes of a file that had been renamed and rewritten.
- **Cause.** The owner took an absent path for an absent disk, and answered `owner_unreachable`.
- **Fix.** The file counts as changed if its nearest existing ancestor is the recorded directory, and no mount point lies between them.
- **Still open.** A wiped device has no recorded identities until its first scan, nor has a FAT drive after a remount. Both still answer `owner_unreachable` while they wait.
- **Tests.** `cases/content/whereis_confirms_deleted_copy_of_waiting_owner.py`, `waiting_owner_lets_cache_serve_moved_file.py`.
