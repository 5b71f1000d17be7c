# An offline note was refused after its file moved

Found by the independent test of phones and access.

**Symptom.** A file without annotations moved to another volume while a phone had a pending note for it. The note was refused for good.

**Cause.** The old ID was a tombstone without a name. A laptop writes an anchor from its own replica; the phone sent nothing like it.

**Fix.** The edit carries the path, size and mtime that the phone saw. The device writes them as the anchor, so the note follows the file or is listed as missing. A limited phone's edit is still refused, with its text kept: a description of its choice could link any file into its folder. So is an edit that 0.2.0 queued, or one whose volume was renamed too.

**Cost.** An edit of a deleted file is now a missing entry and not a refusal, so `OfflinePhoneIT` provokes its refusal with an invalid name.

**Test.** `OfflineApiTest.editFollowsAFileThatMovedToAnotherVolume`.
