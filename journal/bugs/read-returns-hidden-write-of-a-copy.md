# A read returned the edited bytes of a copy

**Found by** the independent test of the clients.

**Symptom.** A laptop's confirmed copy on tmpfs was edited through a mapping. A read of the NAS's unchanged original then returned the edited bytes, also while the NAS was connected.

**Cause.** `CopyFallback` asked only whether the original may hide writes. It trusted a copy whose content version was unchanged.

**Fix.** Such a copy is no longer preferred to a reachable owner. Without the owner, the copy's device hashes it first. Later reads are compared with the chunk checksums of that pass, for as long as `ServedChecksums` holds them.

**Cost.** On tmpfs, overlayfs, FAT, Windows and macOS, a local copy saves no transfer, and the first read through a copy after a start waits for its digest. A file that exceeds the checksums' capacity (8 GB at 256 MB) is hashed at every request.

**A second case.** Another device cached the copy after the hidden write, and served that entry for the original once both owners had left.
A cache entry does not record whether its file may hide writes, so a copy that its owner did not confirm is now hashed by the reader.
The entry retains the digest until its next write, so this costs one pass over the cached file per start.

**Still open.** A thumbnail that is rendered from such a copy is not checked against the digest, so it can show the edit as the original's. No fix was tried. `CopyFallbackTest.refusesTheThumbnailOfACopyAfterAHiddenWrite` is an expected failure.

**Test.** `CopyFallbackTest`: `readsFromTheOwnerIfItsOwnCopyMayHideWrites`, `refusesACopyAfterAHiddenWrite` and `refusesACopyThatWasCachedAfterAHiddenWrite`.
