# A directory that moved into its own backup got no annotations

**Found by** the simulator: `DISKS` seeds 140015277 and 140025289, and `FILES` seed 140010575, on `da2e4a3d`.

**Symptom.** A directory shared its annotations with a backup on another volume, and moved into that backup under a new name. Only the backup had them afterwards.

**Cause.** `DirectoryMatcher` took it for a subdirectory into which the backup's files had been sorted.

**Fix.** It matches if the backup was annotated before the deletion and still has its own files, and the directory appeared no later than 10 s after the deletion.

**Failed attempt.** Exempting only the backup left seed 140025289 failing, because a deleted member with the same sample ruled the directory out too.

**Cost.** None measured.

**Tests.** `DirectoryEvidenceTest.directoryIsFollowedIntoACopyThatSharesItsTag`, `ArrivalEvidenceTest.directoryThatMovesIntoItsAnnotatedBackupIsFollowed`, and `laterCopyOfTheFilesInsideTheTargetOfAMoveGetsNoTag` for the opposite case.

## Open: a backup that lacks half of the files

`FILES` seed 156001719 on `6b702648`. The annotations stay on the backup only: the expected failure `ArrivalEvidenceTest.directoryThatMovesIntoItsOutdatedBackupIsFollowed`.

**Failed attempt.** Without the condition on the backup's files that test passed, but a subdirectory into which they had really been sorted got the annotations:
`subdirectoryIntoWhichABackupsFilesWereSortedGetsNoTag`. It was reverted.
