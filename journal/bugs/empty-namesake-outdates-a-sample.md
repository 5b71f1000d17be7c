# An empty directory at a moved one's path outdated its sample

**Found by** a run of the scan tests, and by the independent test of the change that caused it. No release had it.

**Symptom.** A tagged directory moved to another volume under a new name. An empty one was created at its path and removed before the target was recorded. The tag was listed as missing if a round of matching had run in between.

**Cause.** Any empty replacement [marked the sample as emptied](evidence-expires-before-match.md), also one that had never held the files.

**Fix.** Each sampled file must have been renamed out of the replacement. `DISKS` seed 130005879 and `FILES` seed 130006458, for which the mark was added, still pass.

**Cost.** A replacement whose files left it in another way marks nothing.

**Test.** `MovedAnnotationsTest.directoryMovedBeforeItsReplacementWasSampledKeepsTag`, now also with such a round.
