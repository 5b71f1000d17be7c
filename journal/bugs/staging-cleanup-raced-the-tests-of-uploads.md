# The staging cleanup raced the tests of uploads

- **Found by** CI: `ConcurrentChangeTest.additionWithoutRenameModesKeepsASavedFile` once got `NOT_FOUND`.
- **Cause.** `HostedVolumeFixture` stages files through a `ManagedDirectory` of its own. The device's cleanup does not know these files, and first runs up to 2 s after the volume is added, so it could delete one of the first test. A pause of 1.5 s before each `syncFile` showed it at once. The product has one `ManagedDirectory` for a volume, and is not affected.
- **Fix.** The fixture waits until that cleanup has deleted a planted file. The test is unchanged, and passes with the pause.
