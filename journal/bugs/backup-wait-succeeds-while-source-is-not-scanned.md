# `backup wait` succeeded while its source was not scanned

- **Found by** the independent check of clients' records.
- **Symptom.** On a laptop with a full state disk, it exited with 0 although a new file had no copy.
- **Cause.** A backup's state came from the tree alone, which lacked the file.
- **Fix.** A failed or waiting volume of the source on this device is the backup's problem, and the command waits for the first scan after a start. A failure lasts through its retries: testing only the state `failed` let one of two runs succeed. Later scans do not count, because a busy volume may always have one. Another device's scanners, and unreadable directories, are still not considered.
- **Test.** `cases/backups/backup_wait_succeeds_while_source_is_not_scanned.py`.
