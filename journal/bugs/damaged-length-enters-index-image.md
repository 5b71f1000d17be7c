# A flipped bit in a length entered the index image

**Found by** the simulator: `RECORDS` seed 8002880 on `bf24f69`.

**Symptom.** Bit 1 of page 0x45, the lengths of a `SegmentColumn`, was flipped in memory. The device restarted from its image, and `verify` later reported a checksum mismatch in page 0x44, that column's words.

**Cause.** `DerivedColumns.writeTo` took the number of words to store from the damaged page. That page was stored already, so nothing verified it, and the image got a wrong length with valid checksums.

**Fix.** It verifies the pages of the lengths, so the index is rebuilt instead.

**Cost.** One checksum of a bit per row, for each such column and image.

**Test.** `DerivedColumnsTest.aDamagedLengthDoesNotEnterTheImage`.
