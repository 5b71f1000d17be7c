# The guard missed an overwrite across the end of its window

**Found by** the independent test of backups.

**Symptom.** A day after one edit, 36 of 100 files were overwritten within 20 minutes, and expiry went on.

**Cause.** The first loss began a fixed window, whose end reset the count.

**Fix.** `LossCounts` has a window for every hour. See [the design](../backup-expiry.md).

**Test.** `guard_misses_overwrite_across_its_window.py`, and `RetentionTest.dayOfTheGuardSlidesByTheClockOfTheOwnerAndOfTheHost`.
