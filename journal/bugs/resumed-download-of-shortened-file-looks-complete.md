# `wget -c` kept a part of a replaced file

**Found by** the independent test of the clients.

**Symptom.** A download broke off, and the file was replaced by one shorter than the received part. `wget -c` exited with 0 and kept that part.

**Cause.** `ContentSender` described a range past the end as a request from byte 0. It was admitted and got 416, which wget takes for a complete download.

**Fix.** Such a range is checked at its own position, and gets 409.

**Cost.** None.

**Test.** `ContentApiTest.rangeWithoutValidatorDoesNotResumePastTheEndOfAShortenedFile`.
