# A damaged copy was served for an intact original

**Found by.** The independent test of disks and copies.

**Symptom.** One sector of a copy was damaged. `get` of the original read that copy, and exited with 0.

**Cause.** An unchanged ctime stood for the digest, and the copy's chunks got valid checksums of the original's content version.

**Fix.** A copy is hashed where it is stored before its first byte is served. One that fails gets a new content version, and so stops counting. See [the decision](../proved-copies.md).

**Test.** `damaged_copy_is_served_for_intact_original.py`, the `DamagedSector` tests of `CopyFallbackTest`, and `PreferredCopyReaderTest`.
