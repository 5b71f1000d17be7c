# A merged album lost half of its content

**Found by** the independent test of the core.

**Symptom.** A link that was concurrent with a deletion kept only one of the album's two records.

**Cause.** The link belongs to the first record, and survival was decided per record.

**Fix.** See [the marker](dismissing-missing-file-deletes-album.md). It is written on all merged records.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.concurrentLinkKeepsAllMergedRecords`.
