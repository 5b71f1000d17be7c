# A date after a PNG's pixels was ignored

**Found by** the independent test of everyday use.

**Symptom.** The photo was dated by its mtime.

**Cause.** Reading ended at the first pixel chunk beyond 256 KiB.

**Fix.** `PngMetadata` skips pixel chunks while it has found no metadata.

**Cost.** One small read per chunk of a PNG without metadata.

**Test.** `cases/rules/png_date_after_pixel_data_ignored.py`.
