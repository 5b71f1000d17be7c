# Hiding a directory offline did not follow its move

**Found by** the independent test of the identity fixes. Version 0.2.0 did not have it.

**Symptom.** A device hid a directory that its owner had already moved to another volume. The target got neither the flag nor the note.

**Cause.** The [veto for hidden backups](removed-backup-hides-originals.md) took every directory older than the flag for a copy that a person had left visible.

**Fix.** The time of a flag that is later than the deletion does not count.

**Cost.** Such a flag also reaches a copy that was first recorded within a day of the deletion.

**Test.** `ContraryEvidenceTest.hiddenFlagThatIsWrittenAfterAMoveFollowsIt`.
