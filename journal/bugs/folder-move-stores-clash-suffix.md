# A move stored the suffix of a clash

**Found by** the independent test of disks and annotations.

**Symptom.** A moved folder was listed with two suffixes.

**Cause.** The listed name became the stored one.

**Fix.** A destination that ends with the listed name keeps the stored name.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.moveDropsTheSuffixOfAClash`.
