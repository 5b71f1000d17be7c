# A merged placeholder that is deleted again is listed twice (open)

**Found by** the review of [the fix for vanished placeholders](restore-revives-vanished-placeholder.md).

**Symptom.** Two merged albums are deleted, and shown as one placeholder for a concurrent subfolder. After that is moved and deleted, `folder restore` lists its path twice. The first restore of the path returns the placeholder, and the second all its links.

**Cause.** The second deletion is written only to the shown record, so the two records no longer share the vector by which the list merges them.

**Not fixed.** No change was tried. The deletion would have to be written to every record of `DeletedFolders.listDeletedTogether`.

**Test.** `MergedFoldersTest.deletedMergedPlaceholderIsListedOnce`, an expected failure.
