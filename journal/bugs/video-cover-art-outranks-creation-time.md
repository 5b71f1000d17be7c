# A video got the date of its cover art

**Found by** the independent test of the clients.

**Symptom.** A date in the EXIF of a video's cover art, or in a chapter title, genre, author or show, outranked its creation time.

**Cause.** `FreeTextTags` did not know these tags, nor any tag of 64 KiB or more.

**Fix.** It erases them too.

**Cost.** The upgrade reads all dates again.

**Test.** `CaptureDateReaderTest.dateInFreeTextIsIgnored` and `datesInCoverArtAndChapterTitlesAreIgnored`.
