# A drive's entries stay listed twice after it has left a read-only host

**Found by** the independent check of clients' histories.

**Symptom.** Two unsynced hosts record the same new file, and the drive's last host has it mounted read-only. If they sync while the drive is unplugged, the file is listed twice, with clash suffixes, until the drive returns.

**Cause.** `AbsentDriveRepair` runs on the device that is the volume's host and has its latest scan position. A read-only host cannot write a position, so no device is both.

**Open.** Letting the device with the latest position repair without being the host deleted a file that only the read-only host had seen, so it was undone.

**Test.** `MultipleHostsTest.scansAreMergedAfterDriveHasLeftReadOnlyHost`, an expected failure.
