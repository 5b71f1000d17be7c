# One unreadable copy stopped every verification of its backup

**Found by** the independent test of the operator's tools.

**Symptom.** With one copy's inode damaged on ext4, `backup verify` exited with "the backup's volume is no longer available". That copy and five others with wrong bytes still counted, and `backup wait` exited with 0.

**Cause.** `CopyStore.openCopy` catches only `NOT_FOUND`, so `isIntact` throws, and `Scrubber` discards the findings of its whole step. A read reports no suspect for that failure either.

**Fix.** A copy that cannot be opened is damaged. Its file need not be deleted before it is fetched again.

**Test.** `cases/backups/unreadable_copy_stops_verification.py`.
