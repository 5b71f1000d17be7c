# Opening a moved photo reverted its corrected date

**Found by** the independent test of the core with real files.

**Symptom.** An XMP sidecar corrected a photo's EXIF date, and the photo was moved without it. The first read, thumbnail, tag or `chmod` brought the EXIF date back.

**Cause.** `CaptureDatePass` let the embedded date win in every new content version, as a possible later correction. Unchanged bytes get new versions too.

**Fix.** The property `taken_source` holds the embedded date that the sidecar replaced. Only another date counts as a later correction.

**Cost.** The metadata of a photo that has a date in an XMP sidecar is parsed twice. A photo that lost its sidecar before the upgrade has no such record.

**Test.** `CaptureDateTest.correctionOfAbsentSidecarLastsUntilTheEmbeddedDateChanges`.

**Open.** A trip through the trash still drops the date of an absent sidecar, because `EntryRecorder` revives a file without its date. No fix has been tried.
The expected failure is `correctionOfAbsentSidecarSurvivesTheTrash`.
