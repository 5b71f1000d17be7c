# A restored device shared excluded files until it met a peer

**Found by** the developer of the [replicated attachments](restore-shares-excluded-credentials.md).

**Symptom.** A device was restored from before `volume edit --no-include-credentials`. Until it reached a peer with that edit, it indexed and served the credentials.

**Cause.** Only the state directory and the peers knew of the edit.

**Fix.** The volume's marker names the revision of the edit. A device that lacks this revision does not scan the volume, and serves only what the default rules index. A peer, or `volume accept`, ends the wait. 0.2.0 ignores the marker's new line.
If the marker could not be written, was restored too, or was rewritten by another host, [the detection of the restore](restored-device-without-peer-admits-revoked-phone.md) has the same effect.

**Cost.** A restored device without a peer needs `volume accept` for such a volume.

**Test.** `RestoredAttachmentsTest.excludedCredentialsAreNeitherServedNorIndexedBeforeTheFirstSync`. `RestoredAccessTest.restoredDeviceSharesNoExcludedCredentialsAlthoughTheMarkerWasRestoredToo`.
