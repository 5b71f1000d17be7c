# A former host's clock hid a save or a rotation

**Found by** the simulator, in `DISKS` seeds of `c3b91d4c`, and from 140,000,000 of `da2e4a3d`.

**Symptom.** A drive moved to a host whose clock was behind the former one's. Annotations were then listed as missing, or stayed on a backup or at a rotated name.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 130011355, 130017389, 130020288 | A bare tombstone got a raised timestamp, so a late annotation did not match the refilled path | `WriteTimes` stores its time too | `HostClockSkewTest.lateTagFollowsAFileThatWasDeletedAndWrittenAgain` |
| 130009127 | An earlier holder of a name seemed to have taken it after the rename to `name~` | The corrected time is compared only with later revisions of the same stream | `HostClockSkewTest.slowSaveThatKeepsItsBackupKeepsTheTagAfterAnEarlierSwap` |
| 130008983 | The former host recorded a rotation. The search for the rotated content ended at the present host's time | It also searches around the save's own timestamp | `AmbiguousIdentityTest.rotationThatWasRecordedWithAFutureTimestampIsFollowedByItsDigest` |
| 140024686 | As 130009127, but the earlier holder's timestamps were also later than the raised one of the rename | After a raised timestamp, an entry whose current row precedes the rename's is no later holder. The match by path had the same fault after a deletion | `FutureTimestampTest.saveReclaimsTheIdAfterASwapWithAFileThatHasLaterTimestamps` and `deletedFileMatchesItsReplacementAfterASwap` |
| 140008610 | The former host recorded the target of a move, which so seemed newer than the deletion. The source had a removed value, and yielded to a duplicate with that value | `MatchVetoes` allows for the former host's measured skew | `ArrivalEvidenceTest.removalDoesNotBlockAMoveToADriveWhoseFormerHostsClockIsAhead` |
| 156100359 on `6b702648` | Here the next host was ahead. It deleted a directory's temporary copy, which so seemed to have lived long, as the target of a move does. That blocked the match by path | `PathMatcher` allows for the measured skew between the two deletions | `HostClockSkewTest.nextHostWhoseClockIsAheadFollowsADirectoryThatItsCopyReplaced` |

**Cost.** One local key for each deleted entry whose previous timestamp was in the future.
