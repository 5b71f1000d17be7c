# A phone's first sync waited for its first listing and an inventory

Found by the measurement of phones in a real home.

**Symptom.** With 3 million files and a quarter of a core, the first request left 9 to 11 s after a launch, so visits of 6 s stored nothing.

**Cause.** After each start and failure, `stageSnapshot` took the exclusive lock that the first listing shared, and then listed every key of the store twice.

**Fix.** The sync starts before the rest of the page. The check follows it, skips the pages, and the header and the pins wait for it. See [the design](../phone-launch.md).

**Test.** `PhoneLaunchIT`.
