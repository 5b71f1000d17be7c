# A backup reclaims a name that another file has held since

**Found by** the simulator: `FILES` seed 70092487 on `d1ff9c5b`.

**Symptom.** `f` is renamed to `f.bak`, another file takes its name and leaves it, and a third is created there within 10 minutes. The third gets the ID and annotations of `f.bak`.

**Cause.** `EntryMatcher.reclaimFromBackup` took that for the end of a slow save, and did not ask who held the name in between.
`PathMatcher` had the same mistake once `f.bak` was deleted: it looked for such a holder only after the deletion, not after the rename.

**Fix.** `KnownEntries` drops a backup if the history of a sibling, or a row that was written since the rename, has another entry at its name. `PathMatcher` searches from the rename on.

**Cost.** A save whose two steps fall into different passes reads the histories of its directory's changed entries, and the parent of up to 65,536 rows. Not measured.
A holder that was deleted or has left the directory is missed after a compaction of the index, or beyond those rows.

**Test.** `BackupRenameTest`.
