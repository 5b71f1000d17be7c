# A pinned file that 0.2.0 had left truncated became ready again

**Found by** the independent review of the phone's fixes.

**Symptom.** If the first plan after the upgrade ran without a connection, the next one accepted the truncated file.

**Cause.** Only the first plan checks the length. It queued a download, and kept the file's key.

**Fix.** That plan deletes the file.

**Cost.** None measured.

**Test.** `PhonePinsIT.truncatedFileOfTheReleasedVersionIsDownloadedAfterAnOfflineStart`.
