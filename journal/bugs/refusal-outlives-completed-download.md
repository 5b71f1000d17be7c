# A ready pin's file was refused for up to 1 s

**Found by** the independent test of the core with real files.

**Symptom.** An offline read failed at a damaged chunk. The pin fetched it during a short connection, and the next offline read was still refused.

**Cause.** `RemoteFiles` repeated a refusal of the last second without looking at the cache.

**Fix.** It is not repeated for a version that is completely cached.

**Cost.** None.

**Test.** `PinResumptionTest.fileThatArrivedAfterARefusalIsReadableOffline`.
