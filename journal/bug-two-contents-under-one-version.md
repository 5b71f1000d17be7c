# One content version had two contents

**Found by.** The review of the limits that the manual admits.

**Symptom.** A write through a mapping on tmpfs, direct I/O, or a long write on another system changes no timestamp. Two reads of one version, or two parts of one cached file, could differ.

**Cause.** The owner trusted the change stamp alone.

**Fix.** `ServedChecksums` keeps the checksum of each chunk that the owner reads. A chunk that differs from an earlier read is not served, and the file gets a new version.
The checksums are bounded and in memory, so a restart or an eviction forgets them. A complete cache is confirmed without reading, and a first read during such a write can be torn; that needs locks or snapshots.

**Cost.** 1/128 of the heap.

**Test.** `ContentReadTest.writeThatChangesNoTimestampGetsANewVersion`.
