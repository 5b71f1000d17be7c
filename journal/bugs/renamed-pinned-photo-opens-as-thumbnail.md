# A pinned photo with a display name opened as its thumbnail

Found by the independent test of phones.

**Symptom.** Offline, the preview of a photo whose display name had no extension was 320 pixels wide.

**Cause.** The viewer looked up the name on disk only for documents.

**Fix.** It also does for a photo whose listed name is not that of a browser's format. That costs such a preview one request.

**Test.** `renamed_pinned_photo_opens_as_thumbnail.py`.
