# A restore returned half of the links of a merged placeholder

**Found by** the review of [the fix for moved placeholders](moved-placeholder-needs-second-restore.md), which caused it.

**Symptom.** A placeholder of two merged albums moved from the deleted `/Photos` to `/Italy`. It was deleted, and that was undone. After `/Photos` was restored, `/Italy` had the links of only one album, and was still listed as deleted.

**Cause.** The second deletion is written only to the shown record, which then has no former parent. `DeletedFolders.listMovedPlaceholders` tested each record alone, and returned the other.

**Fix.** A merged placeholder returns with its former ancestor only if all its records have a former parent.

**Cost.** Otherwise it needs its own restore, as one that is not merged does.

**Test.** `MergedFoldersTest.restoreOfAFormerAncestorDoesNotSplitAMergedPlaceholder`.
