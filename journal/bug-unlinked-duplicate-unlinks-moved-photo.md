# A deleted duplicate unlinked a photo that moved

**Found by** the independent test of the identity fixes. Version 0.2.0 had only the open part.

**Symptom.** A duplicate was removed from an album and deleted. When the kept photo moved to another volume, it left the album.

**Cause.** Since [histories follow a move](bug-cleared-note-history-lost-in-move.md), the duplicate matched the move's target too. The target had no value yet, so nothing vetoed that, and the later removal won.

**Fix.** An entry that has only removals matches nothing while a member with an equal file size has a value in one of their fields (`MembersBySize`).

**Cost.** Its history then stays behind. A round with such a match reads the anchor of every member once.

**Open.** A duplicate that has another value, and so is listed as missing, still joins the target, and the link remains as a conflict. The same veto was not extended to it: it would keep the values of a duplicate that really moved from following it.

**Tests.** `ContraryEvidenceTest.removalOnDeletedDuplicateLeavesTheValueOfAMovedEntry`, and `removalOnMissingDuplicateLeavesTheValueOfAMovedFile`, which is expected to fail.
