# A swap with a hard-linked file shared annotations

**Found by** the simulator: `FILES` seed 61001018 on `d0cda543`.

**Trace.** `renamed10/file5` got a hard link, and 6 ms later was swapped with `file5`. The scanner recorded that `file5` moved into `renamed10`, and gave the linked file a new ID at `file5`, which shared the other's annotations.

**Cause.** `KeptOriginalMatcher` recognizes a swap by the history of the file at the old name. The link had taken that history with the ID.

**Fix.** It also reads the histories of that file's other hard links. The seed was not replayed.

**Cost.** None measured.

**Test.** `KeptOriginalTest.swapWithAFileThatHasANewHardLinkSharesNothing`.
