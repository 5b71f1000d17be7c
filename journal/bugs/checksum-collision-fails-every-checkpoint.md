# A collision of two checksums made every checkpoint fail

- **Found by** `experiments/full-size`. A wiped device's two sources each failed three times to write their checkpoint. It replayed the log instead, for 110 s, so two files on its disk were listed too late.
- **Cause.** `HashRangeFinder` finds repeated hashes by their CRC-32C, and then compares the bytes. If a long record collided with a short one at the end of its chunk, that comparison left the array. A million fingerprints have about a hundred collisions, and the failure repeats for as long as the records keep their places.
- **Fix.** The comparison ends with the chunk.
- **Test.** `BlockCodecTest.hashesOfDifferentLengthsMayHaveOneChecksum`.
