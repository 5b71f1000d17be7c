# A restored device overwrote its own bundle

**Found by** the independent test of the operator's tools.

**Symptom.** A laptop was restored from a backup that lacked the base of its bundle on a drive. It replaced that file, the only copy of ten notes, and the warning disappeared.

**Cause.** `PortableDrive` exported without regard to the failed import of the same file.

**Fix.** An own file that could not be imported is first renamed to `DEVICE_ID.NUMBER.bundle`, unless it is damaged. Every host imports such files, and their exporter deletes them once it has.
Not exporting was rejected: the device could then neither send new edits nor ask for a complete bundle.

**Cost.** One more file on the drive until the device has caught up. Version 0.2.0 ignores it.

**Test.** `BundleExchangeTest.restoredDeviceKeepsItsOwnBundleUntilItCanImportIt`.
