# A move undid `detach`

**Found by** the independent test of disks and annotations.

**Symptom.** A file was detached from its deleted duplicate. After a move to another volume it had the duplicate's annotations again.

**Cause.** The rejection is between two IDs, and the deleted duplicate matched the new ID by content.

**Fix.** An entry that was missing when it was detached from a copy no longer matches by content or name: that copy is the likelier origin (`MatchVetoes`).
Carrying the rejection over an edge was not built, because the target of a move appears before its source is deleted. In the first attempt the vetoed entry still outranked the moved file in `ContentMatcher`, so that file lost its own tag.

**Cost.** Such an entry returns only by its inode or path, or with `missing attach`.

**Test.** `ContraryEvidenceTest.detachedFileTakesOnlyItsOwnTagToAnotherVolume`.
