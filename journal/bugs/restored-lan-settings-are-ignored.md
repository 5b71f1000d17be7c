# A restored `lan.json` was ignored if the damaged one was deleted first

**Found by** the review of [the fix for a damaged file](damaged-lan-settings-are-not-reported.md). Priority 3.

**Symptom.** The warning ended, but phones could not connect. `lan enable` then overwrote the restored file, which unpaired them.

**Cause.** An absent file counted as valid, so it was not read again.

**Fix.** After damage the file is read until it has settings, or a command has replaced it.

**Cost.** One read every 2 s meanwhile.

**Test.** `LanSettingsRestoreTest.backupIsReadAfterTheDamagedFileWasDeleted`.
