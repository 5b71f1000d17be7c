# A phone could not search while the device's disk was full

Found by the independent test of phones and access.

**Symptom.** The device answered the search, and the page showed a storage failure.

**Cause.** A result that is newer than the stored tree waits for a sync, whose export needs disk space.

**Fix.** `ChunkStore` keeps the chunks that the disk refuses on the heap, so the sync succeeds. After a failed sync the page searches its stored names: showing the device's result would let the tree go back later.

**Still open.** The sync fails once those chunks exceed a sixteenth of the heap, which is 16 MB of 256 MB.

**Cost.** That much heap.

**Tests.** `cases/phone/phone_rule_search_fails_on_full_device_disk.py`, `PhoneTreeIT.searchesStoredNamesWhileTheDeviceCannotExport` and `ChunkStoreTest`, whose `refusedChunksMayExceedTheHeapLimit` is expected to fail.
