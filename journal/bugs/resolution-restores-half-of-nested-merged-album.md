# A resolution restored half of a nested merged album

**Found by** the independent test of the core.

**Symptom.** Two devices had each created `/Photos/Trip`. A rename and a concurrent deletion were listed as two conflicts, and keeping the name showed the links of one device.

**Cause.** `MergedConflicts` compared parent IDs and spellings, in which merged records differ.

**Fix.** It compares the parent's path and the folded name, also with the records that a placeholder does not show.

**Cost.** None measured.

**Test.** `MergedFoldersTest.oneResolutionRestoresTheRecordsOfMergedParents`.
