# A member with a full disk served a retired device

- **Found by** the independent test of networks, clocks and power.
- **Symptom.** A NAS with a full disk kept serving files to a laptop that a connected desktop had retired. `device retire` and `sync pause` on the NAS failed and did nothing.
- **Cause.** Membership came only from committed records, and both commands wrote before they acted.
- **Fix.** Each link carries a `RetirementNotice` when it opens and when the retirements change. The receiver applies it in memory, passes it on, and saves it in `identity` through the disk reserve, which is now synced.
  `device retire` does the same if its write fails, and any device that is not behind writes a record that is still missing. A pause acts first; an empty file holds it if the store cannot.
- **Rejected.** Reading retirements from received batches misses those behind a backlog or in a checkpoint. Serving nobody from a full disk would make a full NAS unreadable.
- **Cost.** The peer protocol is version 5. A notice takes 16 bytes for each device, and is sent only in a household that has a retirement.
- **Test.** `FullDiskRestrictionTest`.
