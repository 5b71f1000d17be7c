# A tag did not follow a rename that its owner never saw

**Found by** an independent test.

**Symptom.** A file was tagged, its owner was reinstalled before it recorded an inode or digest, and the file was renamed. The tag was listed as missing.

**Cause.** Only the size and mtime were left, which files that a program creates together share.

**Fix.** `RenameMatcher` accepts them if the mtime has a fraction of a second, the new name appeared in that volume with the deletion, in a later run of the scanner, and no third file of the device has both.

**Cost.** An unrelated file with that size and millisecond matches if it arrives from elsewhere in the same scan. A file with a whole-second mtime, or with a copy on that device, is not followed.

**Tests.** `SparseEvidenceTest.tagThatTheOwnerNeverSawFollowsRenameDuringReinstallation` and `tagThatTheOwnerNeverSawSkipsFilesThatWereCreatedTogether`.
