# On macOS, `serve` in a terminal downloaded iCloud files

- **Found by** reading the code. It has not been observed, for lack of a Mac.
- **Symptom.** Hashing an evicted file downloads it.
- **Cause.** Only the launchd agent disabled the materialization of dataless files.
- **Fix.** Opening a volume sets that policy for the process, through `setiopolicy_np`.
- **Cost.** A read of an evicted file fails in a terminal too.
- **Test.** `DatalessFilesTest`, against a mock of that function. It shows nothing about macOS itself.
