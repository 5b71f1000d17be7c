# A slow clock on the owner hides versions from a restore

**Found by.** The independent test of the fixes for backups.

**Symptom.** A laptop whose clock had fallen back overwrote a file. The former content stayed in `versions/`, but no time restored it, and a time before the overwrite gave the new content with exit status 0. So does 0.4.0.

**Cause.** The revision is dated before the span that it ends, so `FileHistory.replaceSpans` leaves an empty span, and marks nothing as uncertain.

**Fix.** If a plan would leave a copy that no time selects, the change is dated when the host learns of it, and the former content is restored as uncertain until then. Comparing with the time of the copy was rejected: a duplicate that is made while the owner is away is later than the overwrite.

**Test.** `slow_owner_clock_hides_versions_from_restore.py`.
