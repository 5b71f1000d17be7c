# A deleted duplicate unlinked a photo that moved

**Found by** the independent test of the identity fixes. Version 0.2.0 had only the open part.

**Symptom.** A duplicate was removed from an album and deleted. When the kept photo moved to another volume, it left the album.

**Cause.** Since [histories follow a move](cleared-note-history-lost-in-move.md), the duplicate matched the move's target too. The target had no value yet, so nothing vetoed that, and the later removal won.

**Fix.** An entry that has only removals matches nothing while a member with an equal file size has a value in one of their fields (`MembersBySize`).

**Cost.** Its history then stays behind. A round with such a match reads the anchor of every member once.

**A duplicate that is listed as missing** has another value, and joined the target too. The same veto would keep its values from following its own move.
A move writes its target before it deletes the source, so `DuplicateMembers` vetoes only a target that was written later, by its ctime, while a member with the digest or a sampled file has the removed value.
The first version trusted another device's timestamp within 10 minutes, and took the target for its own duplicate. `FILES` seeds 70025431, 70026429 and 70028059 failed on that.
The bound is now the deletion's arrival, or a day after its timestamp (`ArrivalEvidenceTest.removalDoesNotBlockAMoveFromADeviceWhoseClockIsBehind`).
If such a duplicate is restored from a backup under another path, it stays missing. If it is deleted after the other file's copy was written, the disk is that of its own move, and it matches.

**Tests.** `ContraryEvidenceTest`: `removalOnDeletedDuplicateLeavesTheValueOfAMovedEntry`, `removalOnMissingDuplicateLeavesTheValueOfAMovedFile`, the same for a directory, and `duplicateWithARemovalFollowsItsOwnMoveThatIsScannedLate`.
