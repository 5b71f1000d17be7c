# A directory that moves into its own backup gets no annotations

**Found by** the simulator: `DISKS` seeds 140015277 and 140025289, and `FILES` seed 140010575, on `da2e4a3d`. The outcome is now [defined](undecidable-moves.md).

**Symptom.** A directory shared its annotations with a backup on another volume, and moved into that backup under a new name. Only the backup had them afterwards.

**Cause.** `DirectoryMatcher` takes it for a subdirectory into which the backup's files have been sorted.

**Failed attempts.** It matched if the backup was annotated before the deletion and still had its own files, and the directory appeared no later than 10 s after the deletion.
The seeds passed, but the review found that [a subdirectory with copies](subdirectory-with-copies-gets-annotations.md) then got its parent's annotations in plain use. That is worse, so it was reverted.
Exempting only the backup left seed 140025289 failing, because a deleted member with the same sample ruled the directory out too.

**Tests.** The expected failures `DirectoryEvidenceTest.directoryIsFollowedIntoACopyThatSharesItsTag` and `ArrivalEvidenceTest.directoryThatMovesIntoItsAnnotatedBackupIsFollowed`.

## Open: a backup that lacks half of the files

`FILES` seed 156001719 on `6b702648`. The annotations stay on the backup only: the expected failure `ArrivalEvidenceTest.directoryThatMovesIntoItsOutdatedBackupIsFollowed`.

**Failed attempt.** Without the condition on the backup's files that test passed, but a subdirectory into which they had really been sorted got the annotations:
`subdirectoryIntoWhichABackupsFilesWereSortedGetsNoTag`. It was reverted.
