# A photo in the trash misses the withdrawal of its sidecar's date

**Found by** the independent test of [the fix for the trash](read-reverts-corrected-capture-date.md).

**Symptom.** A photo was in the trash when the date was removed from its XMP sidecar. It returned with that date instead of its EXIF date. A changed date in the sidecar is applied.

**Cause.** Since that fix, a returning photo keeps its date, and a withdrawal applies once, to the files that exist then.

**Fix.** A sidecar's state keeps the files that were deleted beside it, so a withdrawal also removes the source of their dates. The first reading after the return then replaces the date.

**Cost.** One ID in that state for each such file. A sidecar that is renamed while the photo is in the trash counts as archived for it, and withdraws nothing.

**Test.** `CaptureDateTest.correctionThatIsWithdrawnWhileThePhotoIsInTheTrashIsDropped` and `secondEditOfASharedSidecarAppliesToThePhotoThatWasTrashedBesideIt`.
