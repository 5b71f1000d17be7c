# Cursors over folder edits exhausted the heap

**Found by** the independent test of scale and limits.

**Symptom.** A phone exited after about 1,500 new folders, each followed by a first page.

**Cause.** Each cursor retained a folder tree of its own, for which it was not charged.

**Fix.** A state with a new folder tree is charged for it.

**Cost.** None measured.

**Test.** `HeapBoundsTest.cursorsAreChargedForTheirFolders`.
