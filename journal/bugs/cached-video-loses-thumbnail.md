# A cached video lost its thumbnail

**Found by** the independent test of clients and connectors.

**Symptom.** A device without ffmpeg answered 415 for a video that it had read.

**Cause.** `Derivations` rendered cached files locally, and never asked the owner.

**Fix.** It asks the owner after a local failure.

**Cost.** Offline, such a file gets 503 instead of 415.

**Test.** `ThumbnailPinTest.ownerRendersACachedFileThatTheReaderCannotDecode`.
