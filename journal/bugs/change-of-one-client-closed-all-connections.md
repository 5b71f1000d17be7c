# A change of one phone's limits failed the uploads of all

**Found by** the check of backups and uploads under load.

**Symptom.** `lan pair` closed every connection of that member's listener. A test had a retry for it, and the check an excuse.

**Cause.** The listener did not know which connection used which credential.

**Fix.** `RequestGuard` tracks the running requests, and aborts those whose own credential has ended or changed in more than a higher quota. An idle connection stays, since each request is authorized anew. The retry and the excuse are gone.

**Test.** `UploadGrantTest.uploadIsAbortedOnlyByARestrictionOfItsOwnClient`.
