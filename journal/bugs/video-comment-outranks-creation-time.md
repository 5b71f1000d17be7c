# A date in a video's comment outranked its creation time

**Found by** the independent test of WebDAV and media.

**Symptom.** An MP4 of 2015 with the comment `converted 2023-01-02 10:11:12` was taken in 2023.

**Cause.** Any date in the metadata's text counted as a camera's local time, in AVI files too.

**Fix.** `FreeTextTags` erases titles, comments and similar tags first.

**Cost.** A date in a free-text tag that is not listed there still counts.

**Test.** `CaptureDateReaderTest.dateInFreeTextIsIgnored`.
