# A host with another user ID could not write its bundle

**Found by** the independent test of the operator's tools.

**Symptom.** On an ext4 drive that every user could write to, the second host's edits never travelled.

**Cause.** `.hometree` and `bundles` were created with the first host's owner and umask.

**Fix.** `MarkerDirectories` gives them the group and permissions of their parent.

**Cost.** Directories that exist keep their permissions, and need `chmod` once.

**Test.** `BundleExchangeTest.everyUserWhoCanWriteToADriveCanWriteItsBundles`.
