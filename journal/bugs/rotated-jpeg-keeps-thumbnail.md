# A rotated JPEG had an upside-down thumbnail

**Found by** the independent test of the mount.

**Symptom.** After `jpegtran -copy all -rotate 180` the thumbnail was upside down and the preview upright.

**Cause.** The thumbnail came from the EXIF preview if that had the image's proportions. Only decoding the image shows whether they agree.

**Fix.** A JPEG is always rendered from its image.

**Cost.** A JPEG with an EXIF preview of 320 pixels or more is now as slow as one without. Thumbnails that are already cached stay.

**Test.** `ThumbnailRendererTest`, sample `embedded.jpg`, whose preview is now rotated. It used to show that the preview was preferred.
