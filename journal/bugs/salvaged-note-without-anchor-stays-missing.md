# A salvaged note without an anchor stayed missing after the peer returned

- **Found by** the review of the [substitutes](salvage-hides-notes-of-later-files.md), which had introduced it.
- **Symptom.** Two places are damaged in both copies of the store, one of them a file's first annotation. After `sync accept-stale`, a later note is listed as missing, without a name. When the peer returns, the file shows its older note.
- **Cause.** The substitute has no anchor, and nothing connects it with the original ID.
- **Fix.** `OrphanedEntries` derives the anchor from the file's own intact records, so that the scanner matches the substitute without a peer. A rewritten anchor precedes its annotation, which a peer would otherwise list without a name for a moment.
  Provenance is read from all members of a component, so the older note that the peer returns is no false conflict.
  For a file whose record is damaged too, the salvage records the original ID of each substitute. Once that ID arrives, `SubstituteMerger` writes the annotations to it with their timestamps, superseding what their author had seen, and marks them on the substitute as moved.
- **Rejected.** Deferring such a note would hide it for good if no peer has the file.
- **Cost.** One household property per salvaging commit that creates substitutes, and one more decoding of the orphaned batches per level of directories. If no intact batch and no peer has the file's path, the note stays listed as missing, with its value and without a name.
- **Tests.** The `SalvageTest` methods with `Anchor` or `Substitute` in their names, and `cases/store/salvaged_note_without_anchor_stays_missing.py`.
