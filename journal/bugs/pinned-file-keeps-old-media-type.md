# A phone's pinned file keeps the media type of its old name (open)

**Found by** the review of the web page's fixes.

**Symptom.** After a rename from `.txt`, `.bin` or `.pdf` to `.html`, the offline preview shows the source text, nothing or an error, in Chromium and Firefox. The online preview is right. No script ran.

**Cause.** [A renamed file keeps its stored response](renamed-pinned-file-deleted-from-phone.md), with all its headers.

**Not fixed.** No change was tried. The phone would have to fetch the new headers and keep the old ones while the owner is off, or choose the media type and the sandbox policy itself.

**Test.** `cases/phone/pinned_file_keeps_old_media_type.py`, an expected failure.
