# A restored phone's edits were dropped as duplicates

Found by the independent test of phones and access.

**Symptom.** After the browser's data was restored from a backup, the page confirmed a note that reached no device.

**Cause.** A delivery ID was a stored queue ID and the outbox's auto-incremented key. A restore rewinds that key, and the device took every number up to its last one as applied.

**Fix.** Each start of the page draws a queue ID, and each edit stores its whole delivery ID. Edits that 0.2.0 queued keep their derived IDs, and the device still reads that version's receipts.

**Cost.** See `bugs/phone-edit-applied-twice-after-device-restore.md`.

**Test.** `PhoneEditsIT.editAfterARestoreOfTheBrowserIsNoDuplicate`; for the upgrade, `deliversTheEditsThatTheReleasedVersionQueued` and `OfflineApiTest.receiptOfTheReleasedVersionIsRecognized`.
