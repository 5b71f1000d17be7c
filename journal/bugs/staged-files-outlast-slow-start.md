# Staged files stayed for an hour after a slow start

**Found by** the test suite on an overloaded machine, in `cases/content/upload_survives_power_loss_and_full_disk.py`.

**Symptom.** The partial uploads that a power loss had left in `.hometree/staging` kept their space for an hour after the restart.

**Cause.** The clean-up ran 2 s after the start and then hourly. It skipped a volume that was not writable at that moment, because its disk was slow or absent, or its device was recovering.

**Fix.** `ManagedVolumes` polls the volumes' states, which needs no I/O, and cleans each when it becomes writable.

**Test.** `ManagedDirectoryTest.diskThatReturnsAfterTheStartLosesItsStagedFiles`.
