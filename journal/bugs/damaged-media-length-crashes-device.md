# A damaged photo or video ended its owner at every start

**Found by** the independent test of the design.

**Symptom.** One flipped bit in a length, or a compressed PNG text, caused an `OutOfMemoryError`.

**Cause.** metadata-extractor allocates a declared length before it reads, in boxes, chunks, extended XMP and maker notes, and inflates text without a bound.

**Fix.** `MediaMetadata` and `MediaBox` walk the containers without allocating, and give the library only bounded EXIF, XMP and IPTC blocks. A bounded stream cannot help, because the library wraps it in readers of its own.

**Cost.** Maker notes, extended XMP and XMP over 512 KiB are not read.

**Test.** `CaptureDateReaderTest.damagedLengthIsNotAllocated` and `compressedTextIsNotExpandedWithoutBound`.
