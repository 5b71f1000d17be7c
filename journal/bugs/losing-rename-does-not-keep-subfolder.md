# A losing rename did not keep a subfolder

**Found by** the independent test of the core.

**Symptom.** One device renamed a subfolder, while another renamed it later and deleted its parent. The subfolder vanished, and keeping the first name did not return it.

**Cause.** Only the winning location was compared with the deletion's vector.

**Fix.** Each new location of a live folder also writes the property `moved`. An ancestor's deletion covers the folder only if it had seen all leaves of that.

**Rejected.** Comparing the losing locations themselves: the vectors of version 0.2.0 omit them, so deleted subfolders would return at the upgrade.

**Cost.** One more revision per moved folder.

**Test.** `MergedFoldersTest.losingRenameKeepsASubfolderOfADeletedFolder`.
