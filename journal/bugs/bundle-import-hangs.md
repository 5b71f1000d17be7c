# The import of a valid bundle hung

**Found by** the independent test of the operator's tools.

**Symptom.** A bundle of 10,000 notes was applied in part, and the command failed after 10 minutes.

**Cause.** `Downloader` requests ranges that can start inside a batch. `BundleImport` looked up the exact first change and answered that the log was trimmed, so the engine waited for a checkpoint that the bundle lacks.

**Fix.** `BundleImport` follows the rule of `Uploader`: a batch belongs to the range that holds its first change.

**Cost.** None known.

**Test.** `BundleImportTest`.
