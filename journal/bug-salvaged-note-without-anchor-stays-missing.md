# A salvaged note without an anchor stays missing after the peer returns (open)

- **Found by** the review of the [substitutes](bug-salvage-hides-notes-of-later-files.md), which had introduced it.
- **Symptom.** Two places are damaged in both copies of the store, one of them a file's first annotation. After `sync accept-stale`, a later note is listed as missing, without a name. When the peer returns, the file shows its older note.
- **Cause.** The substitute has no anchor, and nothing connects it with the original ID.
- **Rejected.** Deferring such a note would hide it for good if no peer has the file. Copying it again when the original ID arrives is untried.
- **Test.** `SalvageTest.noteWithoutAnAnchorReachesItsFileOnceThatArrives`, expected to fail.
