# A restored device overwrote a recorded inode

**Found by** the simulator: `FILES` seed 9200159 on `3ef992bc`.

**Symptom.** A device was backed up, `file5` was saved with a kept `.bak` and annotated, and the device was restored. While it was down, `file5` was renamed and its name reused. The tag did not follow.

**Cause.** Before the first scan, the matcher published the restored baseline's inode, which was now that of the `.bak`. That inode then proved a save.

**Fix.** It publishes a file's inode only if the baseline belongs to the current revision.

**Cost.** None measured.

**Test.** `RestoredInodeTest`.
