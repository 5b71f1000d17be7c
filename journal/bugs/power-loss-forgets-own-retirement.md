# A power loss made a device forget its own retirement

- **Found by** the independent test of networks, clocks and power.
- **Symptom.** After a power loss, a retired device acknowledged edits that could never reach the household.
- **Cause.** `TransportStore` wrote a member's refusal without a sync, and a retired device writes nothing durable afterwards.
- **Fix.** The write is synced, and repeated every 2 s while it fails.
- **Cost.** One fsync for each change of a verdict.
- **Tests.** `TransportStoreTest`.
