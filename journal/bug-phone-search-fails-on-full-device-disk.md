# A phone could not search while the device's disk was full

Found by the independent test of phones and access.

**Symptom.** The device answered the search, and the page showed a storage failure.

**Cause.** A result that is newer than the stored tree waits for a sync, whose export needs disk space.

**Fix.** After a failed sync the page searches its stored names. A rule still shows the storage failure: showing the device's result would let the tree go back later.

**Cost.** None.

**Test.** `PhoneTreeIT.searchesStoredNamesWhileTheDeviceCannotExport`.
