# A concurrently scanned copy between two FAT roots deletes newer entries

- **Found by** the developer of the [fix for other disks](bug-unmarked-old-copy-deletes-entries.md), by reading the code.
- **Symptom.** The copy that was scanned more often before a sync becomes the current disk, and the other's new files are recorded as deleted.
- **Cause.** `Marker.hasConcurrentScan` requires different root identities, and all FAT roots have one.
- **Not fixed.** That condition exempts two hosts of one network share, whose roots have no identity either.
- **Test.** The expected failure in `ConcurrentFatCopyTest`.
