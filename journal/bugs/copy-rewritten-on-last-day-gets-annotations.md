# A copy that was rewritten on the original's last day got its annotations

**Found by** the review of [an earlier fix](annotations-move-to-diverged-copy.md).

**Symptom.** A tagged file was copied, the copy was rewritten, and the original was deleted within a day. The rewritten file got the tag. After `volume remove`, it did so however old the rewrite was.

**Cause.** The records equalled those of a move and an edit whose old owner scans late. Nothing recorded when an unchanged file was last seen.

**Fix.** The deletion of an annotated file carries `last_seen`: the start of the last complete scan, or the last idle probe of a fully watched volume. Content that was replaced before that time is no evidence.
For a removed volume, the bound is a day before its last scan position.

**Cost.** One record per deleted annotated file, and one read of the notification queue per probe. A file whose copy is edited before the move deletes the source is listed as missing.
Between two devices the bound is 10 minutes earlier, for their skew, so a rewrite within those minutes still matches. So does one of the last day if the annotation arrives after the deletion.

**Tests.** `SparseEvidenceTest`: `copyThatIsRewrittenOnTheLastDayOfTheOriginalGetsNothing`, `copyThatWasRewrittenDaysBeforeTheLastScanOfARemovedVolumeGetsNothing` and `notificationsDateADeletionWithoutARescan`.
