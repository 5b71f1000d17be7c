# A renamed pin returned to its original path

**Found by.** The independent test of the mount.

**Symptom.** A pinned directory was renamed and briefly put in the trash. The pin moved for good to a new directory with the old name, and was ready.

**Cause.** A pin without a target falls back to its path, which stayed the one of the pinning.

**Fix.** The path follows the renames.

**Test.** `PinTest.renamedPinDoesNotReturnToItsFormerPath`.
