# An edited and renamed file stayed a confirmed copy

**Found by.** The independent test of everyday use.

**Symptom.** A tag editor kept the size and mtime and renamed the file. `copies:2` still listed it, `whereis --verify` said "confirmed", and a read without the owner returned the backup's bytes.

**Cause.** The rename explained the new ctime, so the baseline became `UNVERIFIED`, which only the next read acted on. The fingerprint stayed current. `--verify` skipped confirmed groups, and `POST /v1/digest` returned a recorded digest without reading.

**Fix.** `EditWriter` withdraws the fingerprint in the commit that marks a baseline unverified. The withdrawal is a deletion that retains the value, so it needs no new format and survives a restart or a change of host.
`CopyComparer` hashes the file again: an equal digest restores the fingerprint and keeps the content version, and another one makes a new version. Its commit skips a file that became unverified after it was hashed,
and it withdraws the fingerprints that 0.2.0 or another host left on unverified files. `--verify` reads every file shown.

A new content version on every doubt would have been simpler. It was rejected because each rename, and each mount of a FAT drive, would invalidate pins and thumbnails. A read that comes before the comparer still makes a new version.

**Cost.** A compared file is read again after a rename, and writes two more revisions. It counts as no copy meanwhile. `--verify` takes as long as reading the files, and exits with 3 if a confirmed copy is unreachable.

**Test.** `UnverifiedCopyTest.renamedFileIsHashedAgain` and `fingerprintOfUnverifiedFileIsWithdrawn`; `DerivedDataTest.verificationReadsTheBytesAndReplacesAContradictedVersion`.
