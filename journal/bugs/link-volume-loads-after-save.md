# A hard link took a saved file's annotations if its volume was loaded last

**Found by** the test suite on an overloaded machine, once, in `ReplacedNameTest.saveWhileStoppedKeepsItsTagBesideARecentHardLinkInAnotherVolume`.

**Symptom.** A file with a recent hard link in another volume was saved while its device was stopped. After the start, its tag was on the link.

**Cause.** `AssumedSaves` listed the known links when it recorded the save. A volume whose baselines were not loaded by then showed its link later, which passed for the target of a move. That this was the order in the failed run is inferred: 80 repetitions passed.

**Wrong guess.** That the matcher had not examined the file after the link's record. A trace showed that it had.

**Fix.** `ObservedLinks` is asked when a target is found.

**Test.** `ReplacedNameTest.saveKeepsItsTagIfTheVolumeOfItsHardLinkAppearsLater`.
