# A state transfer never stored a chunk on a slow link

**Found by** the independent test of the core.

**Symptom.** At 512 kbit/s, a returning laptop restarted its transfer for ever.

**Cause.** `FailureDetector` heard only complete frames. A chunk that needed over 2 s made its source count as stalled, and was then discarded. A batch that needed over 9 s closed its link for the same reason.

**Fix.** `MeteredSocket` reports every read to the detector. A stalled source is dropped only if another holder is connected. The chunk window starts small, so that trying another source wastes little of a slow link.

**Rejected.** Counting decrypted bytes: one TLS record takes over a second below 128 kbit/s.

**Cost.** A transfer reaches its full window after four chunks. Not measured.

**Test.** `TransportTest.incompleteFrameEndsTheSilenceOfItsLink`, `StateTransferTest.onlySourceIsKeptAlthoughEachChunkFollowsASilence`.
