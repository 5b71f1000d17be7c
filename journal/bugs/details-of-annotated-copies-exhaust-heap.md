# The details of annotated copies exhausted the heap

**Found by** the independent test of the core.

**Symptom.** Six `stat` requests for a file with 100 annotated copies ended a device with 256 MB.

**Cause.** Each retained every copy's history, which no response has.

**Fix.** Histories and conflicts are dropped as each copy is read.

**Cost.** None measured.

**Test.** `HeapBoundsTest.detailsOmitTheHistoriesOfCopies`.
