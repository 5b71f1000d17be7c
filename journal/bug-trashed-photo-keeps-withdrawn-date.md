# A photo in the trash misses the withdrawal of its sidecar's date

**Found by** the independent test of [the fix for the trash](bug-read-reverts-corrected-capture-date.md).

**Symptom.** A photo was in the trash when the date was removed from its XMP sidecar. It returned with that date instead of its EXIF date. A changed date in the sidecar is applied.

**Cause.** Since that fix, a returning photo keeps its date, and a withdrawal applies once, to the files that exist then.

**Open.** No fix has been tried. The earlier fix stays, because without it every photo whose sidecar is absent loses that date in the trash.

**Test.** The expected failure `CaptureDateTest.correctionThatIsWithdrawnWhileThePhotoIsInTheTrashIsDropped`.
