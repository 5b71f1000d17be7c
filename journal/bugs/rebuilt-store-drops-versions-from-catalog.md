# A rebuilt store dropped versions from a backup's catalog

**Found by** the independent test of the operator's tools.

**Symptom.** One block was damaged in both copies of the host's store, and the backup's disk was intact. After the repair, `backup restore --before` omitted a deleted file and exited with 0.

**Cause.** `StoreOpener.salvageStore` keeps the rest of `KeySpace.BACKUP`, with the name of the last applied segment, so `Catalog` replays nothing. The next scrub writes that index as the new catalog, and deletes the intact segments.

**Fix.** A salvage drops the indexes of catalogs, and each is rebuilt from its segments.

**Test.** `cases/backups/rebuilt_store_drops_versions_from_catalog.py`.
