# "Stop sharing" of a backed-up directory looked like a deletion

**Found by** a tester of the web page, in Chromium.

**Symptom.** The backup suspended expiry with an alarm, Missing said "Deleted or moved away", every device named the directory if it was the source, and an open preview kept its text.

**Cause.** None of these read the mark of an exclusion, and the preview ignored a failure of its listing.

**Fix.** Excluded files are no losses. Letting their copies expire without an alarm would let a wrong ignore file end a backup silently, so they stay until a file is shared at their path again. Missing has the reason `not_shared`. Only the owner and the host list a backup of an excluded source. The preview ends with its listing.

**Cost.** The copies of excluded and ignored files keep their space until the backup is removed with its copies.

**Test.** `cases/backup-expiry/excluded_files_raise_no_alarm_and_stay.py`, `BackupTest.excludedSourceIsNamedOnlyByItsOwnerAndTheHost` and `PageAnswersIT.previewEndsWhenItsDirectoryIsNoLongerShared`.
