# Trying several sources delayed a transfer on the receiver's slow link

- **Found by** the independent review of the access and sync fixes.
- **Symptom.** At 256 kbit/s, a checkpoint took 42 s and 1.3 MB from one peer, but 73 s and 2.3 MB with four peers behind the same link. At 512 kbit/s, four peers took 36 and 42 s.
- **Cause.** `TransferSources` could not tell a slow source from a slow link of its own, and tried four. Each replaced source still sends the chunk that was requested.
- **Fix.** Below 128 KiB/s a candidate must first deliver 32 KiB of padding at that rate, or at twice the most that the source can have reached. Behind the receiver's own link none does.
- **Rejected.** Fewer trials would keep a device on a slow source although a fast one is connected. Waiting for the chunk in flight would keep it there for as long as that takes.
- **Cost.** Two messages in protocol 5, up to four probes per transfer, and a few round trips before a change of source.
- **Test.** `StateTransferTest.ownSlowLinkCarriesNoDiscardedChunks` and `slowSourceOfLargeChunksIsReplacedByAFasterOne`.
