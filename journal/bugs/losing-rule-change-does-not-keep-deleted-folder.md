# A losing rule change did not keep a folder

**Found by** the independent test of the core.

**Symptom.** A folder vanished although its deletion had not seen a new rule.

**Cause.** Only the winning rule was compared with the deletion.

**Fix.** See [the marker](dismissing-missing-file-deletes-album.md). All its leaves count.

**Rejected.** Comparing all leaves of the rule: deletions of version 0.2.0 covered only the winner, so folders would return at the upgrade.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.losingRuleChangeKeepsTheAlbum`.
