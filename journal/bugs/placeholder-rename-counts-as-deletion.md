# A placeholder's rename counted as a deletion

**Found by** the independent test of the core.

**Symptom.** A deleted folder that is shown above a live subfolder is renamed. In a conflict, that revision is listed as a deletion, without its name. If it wins against a concurrent restore, the folder's links and rule stay hidden until the other revision is kept.

**Cause.** One record holds the name and the deleted flag, so the rename is stored as a deletion with another name.

**Fix.** The property `placeholder_move` marks such a revision, and the rename no longer repeats the deletion's vector. A conflict shows a marked revision by its path. If a restore has cleared the vector, that revision is live, also after a resolution that keeps it.

**Rejected.** A restore that writes `edited` would override every concurrent deletion. A rename that creates a new folder would change the ID that pins and phones refer to.

**Cost.** One property for each moved placeholder. Earlier renames have no marker. A placeholder that was deleted both itself and with an ancestor gets a new vector, and so still needs a second restore.

**Test.** `MergedFoldersTest.conflictOfAPlaceholderShowsBothNames`, `renameOfAPlaceholderKeepsAConcurrentRestore`, `renameOfAPlaceholderKeepsAConcurrentlyRestoredRule` and `keepingTheNewNameOfAPlaceholderKeepsAConcurrentRestore`.
