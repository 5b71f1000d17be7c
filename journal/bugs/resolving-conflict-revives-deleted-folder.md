# Resolving a rule conflict revived a deleted folder

**Found by** the independent test of the core.

**Symptom.** Keeping either rule of a deleted folder brought the folder back.

**Cause.** The resolution is a new rule revision, which the deletion had not seen.

**Fix.** `FolderSurvival` lists such revisions in the folder's `inert_edits`, and those do not keep it.

**Rejected.** Extending the deletion's vector: that would also cover a subfolder that the same device had added concurrently.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.resolvingTheRuleOfADeletedAlbumLeavesItDeletedAndRestorable`.
