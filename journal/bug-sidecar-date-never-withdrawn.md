# A photo kept another photo's sidecar date

**Found by** the independent test of WebDAV and media.

**Symptom.** After photos and then their sidecars were renumbered, or a date was cleared in a sidecar, a photo kept the old date for good.

**Cause.** A recorded sidecar date outranked every later reading, and nothing recorded what a sidecar had held.

**Fix.** `SidecarState` stores each sidecar's last location and date. A sidecar that loses its date, or now describes another photo, withdraws it. Deleting or archiving a sidecar withdraws nothing.

**Cost.** One more read and one local key per sidecar; the key outlasts the sidecar. The upgrade reads all dates again, but does not repair a date that was already stale.

**Test.** `CaptureDateTest.sidecarThatFollowsItsPhotoWithdrawsItsDateFromTheSuccessor` and `dateThatIsRemovedFromASidecarIsWithdrawn`.
