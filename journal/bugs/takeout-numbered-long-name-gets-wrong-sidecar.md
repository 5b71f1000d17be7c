# A numbered Takeout photo got another's date

**Found by** the independent test of everyday use.

**Symptom.** The photo `(1)` of a long name had the date of the first.

**Cause.** Truncating the name dropped its counter.

**Fix.** That candidate is omitted.

**Cost.** None known.

**Test.** `CaptureDateReaderTest.truncatedSidecarNameKeepsItsCounter`.
