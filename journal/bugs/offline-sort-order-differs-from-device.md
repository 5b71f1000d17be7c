# The offline order differed from the device's

Found by the independent test of phones and access.

**Symptom.** Files that were modified within one second had another order offline.

**Cause.** The stored tree dropped milliseconds, and broke ties by name instead of by ID. It also sorted virtual subfolders among the directories.

**Fix.** Chunks have the milliseconds and the number of subfolders. Runs of equal values are sorted again by milliseconds and ID, because the packed 64-bit key has no room for them.

**Cost.** One more column in each chunk, and 10 bytes per entry while a listing is sorted. `PhoneBenchmark` was not repeated.

**Test.** `OfflinePhoneIT.patchedTreeEqualsTheDevicesTreeAndThePageIsInstallable`, which compares IDs and whole mtimes.
