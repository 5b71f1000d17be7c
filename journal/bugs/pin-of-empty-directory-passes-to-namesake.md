# The pin of an empty directory passes to a namesake (open)

**Found by** the author of [the fix for directories with files](pin-passes-to-unrelated-directory.md).

**Symptom.** The pinned, empty `a/Trip` is deleted, and an unrelated `b/Trip` appears within 10 minutes. The device pins that.

**Cause.** A directory without recorded files has no sample, and is matched by its name and time.

**Not fixed.** Filling the directory and moving it with `cp -r` and `rm -r` between two scans leaves the same records. Refusing the match would leave those files unpinned, which is worse than fetching others.

**Test.** `PinnedDirectoryTest.pinOfAnEmptyDirectoryDoesNotPassToANamesake`, as an expected failure.
