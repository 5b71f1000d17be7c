# A move to another volume evicted pinned files

**Found by** the independent test of clients and connectors.

**Symptom.** An album still listed the photo, but its bytes were deleted while the owner was off.

**Cause.** The move changes the file ID, by which alone a plan knew its bytes.

**Fix.** `PinRetention` keeps a deleted file's bytes while its successor or a file of its size is missing, or while a pin has no target. `RetainedContent` reuses them if the SHA-256 matches.

**Cost.** Without a recorded digest, the bytes stay but the file is missing until its owner returns. A directory whose ID does not follow the move must be pinned again.

**Test.** `PinRetentionTest.fileThatChangesVolumeIsCopiedFromItsPreviousBytes` and `pinWithoutATargetKeepsItsBytesUntilItIsRemoved`.
