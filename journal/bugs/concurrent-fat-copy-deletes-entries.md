# A concurrently scanned copy between two FAT roots deletes newer entries

- **Found by** the developer of the [fix for other disks](unmarked-old-copy-deletes-entries.md), by reading the code.
- **Symptom.** The copy that was scanned more often before a sync becomes the current disk, and the other's new files are recorded as deleted.
- **Cause.** `Marker.hasConcurrentScan` requires different root identities, and all FAT roots have one.
- **Fix.** That condition is there for two hosts of one network share, which overwrite each other's marker. It no longer applies to a local root without a unique identity, which only one host has at a time.
- **Cost.** Both disks are `old_copy` until `volume accept`, as on other file systems.
- **Test.** `ConcurrentFatCopyTest`.
