# A damaged index omits or misplaces entries until a scrub

- **Found by** the audit of the limits that the manual admits.
- **Symptom.** After a bit of a name flipped in the index, the next search omits that file without an error. The scrub that follows repairs it.
- **Cause.** Rules and sorting read single columns, and only returned rows are compared with their hashes. See [index integrity](../index-integrity.md).
- **Attempt.** `Replica.recordRead` ran a due scrub before the answer. The test's search was then refused with `damaged_data`, as it should be.
  It was not kept. Damage during the pause after a scrub still gives wrong answers, and ordinary requests would wait for a read of the whole index, which has no bound where that exceeds the page cache.
- **Partial fix.** A rule's first scan verifies every page before its result is used, so a new search or rule is refused with `damaged_data` instead.
- **Cost.** In three alternating runs of `ListingBenchmark 3000000` on 2 processors of a loaded machine, the median of a new search for `kind:photo` rose from 10, 11 and 7 ms to 55, 38 and 54 ms, and that of the slowest rule from 39, 45 and 30 ms to 98, 71 and 86 ms.
  An index that exceeds the page cache is read from the disk for each new rule. With 3 million files, 512 MB and 200 MB/s, the first concurrent listings of two rule folders took 4.3 to 7.3 s.
- **Fix.** [A checksum per block](../index-integrity.md#blocks) replaced that scan. The guess that this needs another index format was wrong: the checksums are derived from the verified pages.
- **Tests.** `IndexDamageTest`, `BlockVerificationTest`.
