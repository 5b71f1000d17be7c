# A UTC date before 1970 was ignored

**Found by** the independent test of everyday use.

**Symptom.** A scan with a sidecar from 1965 was dated by its mtime.

**Cause.** A guard against unset binary fields applied to all UTC times.

**Fix.** For sidecars and capture times it excludes only the epochs of 1904 and 1970.

**Cost.** None known.

**Test.** `CaptureDateReaderTest.sidecarMayPrecede1970`.
