# A player's seeks made the device forget an unfinished download

**Found by** the independent test of the clients.

**Symptom.** After 1,100 aborted ranges of a player, another program's download resumed on a replaced file with 206. After a restart, the newest download could be forgotten before 1,000 older ones.

**Cause.** `AbortedTransfers` evicted the oldest unfinished response of any kind, and loaded its records in directory order.

**Fix.** It evicts from the most frequent combination of kind and `User-Agent`, and sorts the records by time when it loads them.

**Cost.** One more pass over the 1,024 records per response while the table is full.

**Still open.** The oldest of more than 1,024 unfinished downloads of one `User-Agent` is forgotten. The client names no version, so only an unbounded table would prevent that.

**Test.** `AbortedTransfersTest`; `downloadIsNotResumedAfterMoreUnfinishedDownloadsThanAreRemembered` is an expected failure.
