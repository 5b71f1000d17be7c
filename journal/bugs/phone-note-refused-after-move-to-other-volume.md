# An offline note was refused after its file moved

Found by the independent test of phones and access.

**Symptom.** A file without annotations moved to another volume while a phone had a pending note for it. The note was refused for good.

**Cause.** The old ID was a tombstone without a name. A laptop writes an anchor from its own replica; the phone sent nothing like it.

**Fix.** The edit carries the path, size and mtime that the phone saw. The device writes them as the anchor, so the note follows the file or is listed as missing. The path may start with an earlier name of the volume. A limited phone's description could link any file into its folder, so `MovedFiles` instead applies its edit to the only file in its folders that matches.

**Still open.** An edit that 0.2.0 queued has only the ID, and the tombstone has neither name nor size, so the device's state is the same whichever of several moved files was meant. The page of 0.2.0 delivers it before the new page runs. It is refused, with its text kept.

**Cost.** An edit of a deleted file is now a missing entry and not a refusal, so `OfflinePhoneIT` provokes its refusal with an invalid name.

**Test.** `OfflineApiTest.editFollowsAFileThatMovedToAnotherVolume` and `everyQueuedEditOfAMovedFileIsAccepted`, which is expected to fail for 0.2.0.
