# A photo kept another photo's sidecar date

**Found by** the independent test of WebDAV and media.

**Symptom.** After photos and then their sidecars were renumbered, or a date was cleared in a sidecar, a photo kept the old date for good.

**Cause.** A recorded sidecar date outranked every later reading, and nothing recorded what a sidecar had held.

**Fix.** `SidecarState` stores each sidecar's last location and date. A sidecar that loses its date, or now describes another photo, withdraws it. Deleting or archiving a sidecar withdraws nothing.

**Cost.** One more read and one local key per sidecar; the key outlasts the sidecar. The upgrade reads all dates again, but does not repair a date that was already stale.

**No fix can exist** ([proof](../store-and-folder-bugs.md)). A date that was withdrawn before the upgrade stays. An attempt withdrew it when an edited sidecar has neither a date nor a stored state. That passed the expected failure `dateThatWasRemovedBeforeSidecarStatesExistedIsWithdrawn`, but erased the only copy of a correct date in `dateOfADeletedSidecarSurvivesAnEditOfAnotherWithoutAState`. Both leave the same disk, 0.2.0 did not record which sidecar gave a date, and a deleted sidecar's tombstone has no name.

**Test.** `CaptureDateTest.sidecarThatFollowsItsPhotoWithdrawsItsDateFromTheSuccessor` and `dateThatIsRemovedFromASidecarIsWithdrawn`.
