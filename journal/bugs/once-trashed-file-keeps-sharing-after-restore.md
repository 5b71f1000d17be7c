# After `volume restore`, copies kept the annotations of an entry that had once been in the trash

**Found by** the expected-failure test of a known issue.

**Symptom.** A file came back from the trash and was tagged. Its volume was removed and restored, and its copies kept the tag.

**Cause.** `ProvisionalEdges` keeps an edge if the source was deleted, because it may have moved to the target. It also counted deletions from before the match.

**Fix.** The target's half of the edge holds the source's revision at the match, and only deletions from that one on count. Timestamps could not decide, as they come from two devices.

**Cost.** One ID in each provisional edge. An edge from before the fix has none, and is judged as before.

**Tests.** `restoringAVolumeSeparatesAnEntryThatWasOnceInTheTrashFromItsCopy` and `fileThatLeftTheRemovedVolumeKeepsItsTagIfItIsCopiedBackLater` in `RestoredVolumeTest`.
