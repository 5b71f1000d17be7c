# A placeholder's rename counts as a deletion

**Found by** the independent test of the core.

**Symptom.** A deleted folder that is shown above a live subfolder is renamed. In a conflict, that revision is listed as a deletion, without its name. If it wins against a concurrent restore, the folder's links and rule stay hidden until the other revision is kept.

**Cause.** One record holds the name and the deleted flag, so the rename is stored as a deletion with another name.

**Open.** No fix was implemented. A restore that writes `edited` would keep the links, but would also override every concurrent deletion. A rename that creates a new folder would change the ID that pins and phones refer to. A full fix needs separate fields for the location and the deletion.

**Test.** `MergedFoldersTest.conflictOfAPlaceholderShowsBothNames` and `renameOfAPlaceholderKeepsAConcurrentRestore`, as expected failures.
