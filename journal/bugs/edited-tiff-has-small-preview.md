# An edited TIFF's preview had 160 pixels

**Found by** the independent test of WebDAV and media.

**Symptom.** A TIFF with a camera's make and a Photoshop thumbnail was shown from that thumbnail.

**Cause.** It counted as a raw file, whose largest embedded JPEG is served.

**Fix.** If that JPEG is too small, and the TIFF's image is larger and not sensor data, the image is decoded.

**Cost.** Such a file takes a full decoding. A cached rendering of a TIFF that is smaller than its size is loaded again once per process, and is served if that fails.

**Test.** `ThumbnailRendererTest`, sample `edited.tif`, and `DerivedDataTest.smallCachedThumbnailOfATiffIsReplacedOnceItsOwnerIsReachable`.
