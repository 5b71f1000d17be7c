# Copies counted after a disk with other files was accepted

- **Found by** a review of the code.
- **Symptom.** `whereis`, `copies:` and `backup list` still counted the copies on the former disk.
- **Cause.** Only an open catalog withdrew copies, and none opens on a disk without `.hometree/managed`.
- **Fix.** A backup withdraws all its copies, and reports why, if the disk has its volume's marker but not that file. The next catalog that opens publishes its own.
- **Test.** `BackupTest.copiesStopCountingOnceAnUnmanagedDiskIsAccepted`.
