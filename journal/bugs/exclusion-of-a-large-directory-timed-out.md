# The exclusion of a large directory timed out

**Found by** a tester at the limits, with 2,000,000 files on one processor.

**Symptom.** `volume exclude` exited with status 1 after 60 s, while the device went on excluding.

**Cause.** The device answers after a rescan. Each command had to switch off its own read timeout, and `exclude`, `include`, `backup accept` and `backup add` did not.

**Fix.** `ApiRequest` gives no read timeout to any change of a volume or a backup. The device still reports a disk that does not answer. A frozen device now makes these commands wait, as it did `volume rescan`.

**Test.** `ApiRequestTest`.
The finder's script, `exclude_of_large_directory_reports_failure`, depends on the processor and is not in the repository. It held in one run after the fix.
