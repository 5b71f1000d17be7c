# A restore brought back a moved placeholder that was no longer shown

**Found by** the review of [the fix for moved placeholders](moved-placeholder-needs-second-restore.md), which caused it.

**Symptom.** A placeholder moved from the deleted `/Photos` to `/Other/Italy`, and `/Other` was then deleted. Restoring `/Photos` brought back `/Other` with all its subfolders. A new folder that had taken the name of a vanished placeholder got a suffix, and one record of a merged placeholder returned although that had been deleted.

**Cause.** `DeletedFolders.listMovedPlaceholders` read only each placeholder's own record, which those later deletions do not change.

**Fix.** Only a placeholder that is still shown returns with its former ancestor.

**Cost.** Any other needs its own restore.

**Test.** The two tests `restoreOfAFormerAncestorKeeps…` in `MergedFoldersTest`. `placeholderThatWasDeletedAfterItsMoveIsNotRestoredWithItsFormerAncestor` had passed because one of two records was restored; it now checks the tree too.
