# A restore abandoned a volume that was added after the backup

**Found by** the independent test of the operator's tools.

**Symptom.** The restored device stayed the volume's host, but never scanned or served it, and said nothing.

**Cause.** The path was only in the local attachment.

**Fix.** The device attaches the volume again from its [replicated attachment](restore-shares-excluded-credentials.md), once the directory has the volume's marker. Until then `status` names it.
Trusting the path alone was rejected: a record could then make a device share any directory. A volume that was never writable therefore needs `volume add`.

**Cost.** One read of a marker per second while such a volume is absent.

**Test.** `RestoredAttachmentsTest.laterVolumeIsAttachedAgain` and `laterVolumeWithoutAMarkerIsReported`.
