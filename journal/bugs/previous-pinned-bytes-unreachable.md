# No command named a pinned file's previous bytes

**Found by** the independent test of clients and connectors.

**Symptom.** After five saves, `history` omitted the pinned revision.

**Cause.** A disk entry keeps four earlier revisions.

**Fix.** The refusal of a read names the pinned content version.

**Cost.** Each refusal scans the cache's entries.

**Test.** `PinRetentionTest.refusalNamesThePinnedPreviousVersion`.
