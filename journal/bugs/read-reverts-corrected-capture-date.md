# Opening a moved photo reverted its corrected date

**Found by** the independent test of the core with real files.

**Symptom.** An XMP sidecar corrected a photo's EXIF date, and the photo was moved without it. The first read, thumbnail, tag or `chmod` brought the EXIF date back.

**Cause.** `CaptureDatePass` let the embedded date win in every new content version, as a possible later correction. Unchanged bytes get new versions too.

**Fix.** The property `taken_source` holds the embedded date that the sidecar replaced. Only another date counts as a later correction.

**Cost.** The metadata of a photo that has a date in an XMP sidecar is parsed twice. A photo that lost its sidecar before the upgrade has no such record.

**Test.** `CaptureDateTest.correctionOfAbsentSidecarLastsUntilTheEmbeddedDateChanges`.

**The trash** dropped such a date too, because `EntryRecorder` revived a file without one. The tombstone of a file whose date is from a sidecar or name now retains its body, and a file that returns with the same size and mtime gets that date.
These tombstones cost as much as those of annotated files. A photo without annotations that was deleted before the upgrade has no date to return to.
The test is `correctionOfAbsentSidecarSurvivesTheTrash`.
