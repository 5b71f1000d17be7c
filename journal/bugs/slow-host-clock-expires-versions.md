# A slow host clock aged a version

**Found by** the independent test of backups.

**Symptom.** A host recorded an overwrite while its clock was 40 days behind, and deleted the version when the clock was corrected.

**Cause.** The end of a span was bounded by the reference date, which with two devices is the slower one's.

**Fix.** An ending counts by the calendar only once a second clock has been read at or after it. See [the design](../backup-expiry.md).

**Test.** `slow_host_clock_expires_versions.py`, and the tests of `RetentionTest` on a clock that was behind and on an ending without a second clock.
