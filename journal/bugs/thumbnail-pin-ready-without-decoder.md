# A thumbnail pin was ready although the decoder was missing

**Found by.** The review of the pins.

**Symptom.** Without ffmpeg or libvips on the owner, a pin of videos or HEIC photos was ready with no thumbnails.

**Cause.** A missing program gave the same error as a damaged file, which a pin stores as an absence.

**Fix.** Devices exchange `MISSING_DECODER`, and the pin stays incomplete and names the package. Clients still get `unsupported_media`. A photo without a known signature counts as damaged.

**Test.** `ThumbnailPinTest.missingDecoderLeavesThePinIncomplete`.
