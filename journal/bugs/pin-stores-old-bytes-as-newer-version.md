# A pin stored the old bytes as a newer version

**Found by.** The independent test of the fixes for backups, in the history of a mixed load: one ETag had two contents.

**Symptom.** A pinned file was saved with the same size, and a laptop read it before listing that version. Every later read on the laptop returned the old bytes under the new ETag, also with the owner online. No release has it.

**Cause.** Since a pin [follows a served version](ready-pin-is-unreadable-after-newer-read.md), its target can be ahead of the tree. `RetainedContent` still took the listed fingerprint as the target's, and so copied the previous entry over it.

**Fix.** Only a listed version is copied from a retained entry. A served one is fetched.

**Test.** `PinRetentionTest.versionThatWasServedAheadOfTheTreeIsNotCopiedFromTheListedOne`, `pin_stores_old_bytes_as_newer_version.py`.
