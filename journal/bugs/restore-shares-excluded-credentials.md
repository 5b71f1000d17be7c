# A restore shared excluded credentials again

**Found by** the independent test of the operator's tools.

**Symptom.** After a backup, the user ran `volume edit --no-include-credentials` and replaced an SSH key. The restored device indexed the new key and served it.

**Cause.** The options were only in the local attachment.

**Fix.** Each attachment is also the replicated property `attachment:DEVICE` of its volume (`AttachmentRecords`). A device includes only the classes that its attachment and every leaf of that record include, so a record never widens an existing attachment.
While the device is recovering, or its scanner has wider options than the record, it scans nothing and serves only files that the default rules index.
Before that sync, [the marker reveals the edit](restored-device-shares-excluded-files-before-sync.md).

**Cost.** One record per volume and host, which tells members the volume's path. A retired device can no longer change a volume's options.

**Test.** `RestoredAttachmentsTest.excludedCredentialsAreNeitherServedNorIndexedAfterTheFirstSync`, and `detachedCopyStaysDetached` for the same mistake in `volume remove`.
