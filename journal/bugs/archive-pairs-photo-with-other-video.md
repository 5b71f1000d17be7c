# A ZIP of search results paired a Live Photo with another person's video

**Found by.** The independent test of WebDAV, media and limits.

**How it showed.** Two phones had an `IMG_0001`. One's HEIC lay beside the other's MOV. Names that differed in Unicode form got no number, and a number pushed a name past 255 bytes.

**Cause.** The archive numbered each name alone, in order of arrival, and folded only case.

**Fix.** `ArchiveNames` gives the photos and videos of one source directory one stem, and folds and shortens names as the tree does.

**Cost.** Photos or videos from two directories with one stem are numbered even if their extensions differ.

**Test.** `cases/content/archive_pairs_photo_with_other_video.py`.
