# A salvaged note without an anchor stayed missing after the peer returned

- **Found by** the review of the [substitutes](bug-salvage-hides-notes-of-later-files.md), which had introduced it.
- **Symptom.** Two places are damaged in both copies of the store, one of them a file's first annotation. After `sync accept-stale`, a later note is listed as missing, without a name. When the peer returns, the file shows its older note.
- **Cause.** The substitute has no anchor, and nothing connects it with the original ID.
- **Fix.** The salvage records the original ID of each substitute. Once that ID arrives, `SubstituteMerger` writes the annotations to it with their timestamps, superseding what their author had seen, and marks them on the substitute as moved.
- **Rejected.** Deferring such a note would hide it for good if no peer has the file. An edge would show the older note as a false conflict, because provenance is read per subject.
- **Cost.** One household property per salvaging commit that creates substitutes. If no peer has the file's ID, the note stays listed as missing, with its value and without a name.
- **Tests.** The four `SalvageTest` methods with `WithoutAnAnchor` in their names, and `cases/store/salvaged_note_without_anchor_stays_missing.py`.
