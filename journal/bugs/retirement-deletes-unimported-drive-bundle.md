# A retirement deleted a lost laptop's last edits from a drive

**Found by** the independent test of the operator's tools.

**Symptom.** A laptop's notes were only in its bundle on a portable drive. After its retirement, the next host deleted that file unread.

**Cause.** `PortableDrive` deleted every retired device's file by its name.

**Fix.** The file is verified and its vector compared with the replica's. It is deleted only if it is covered, and after this device's own bundle is current. Otherwise `status` names it and `bundle import --from-retired`.
Importing it unasked was rejected, because a thief could have written it.

**Cost.** The file is read again every minute until it is imported or deleted.

**Test.** `BundleExchangeTest.keepsTheBundleOfARetiredDeviceUntilItIsImported`. The test of the deletion now imports the bundle first.
