# A bundle import hung on a nearly full disk

**Found by** the independent test of the store.

**Symptom.** `bundle import` waited 10 minutes, and exports got 429 meanwhile.

**Cause.** Only an earlier failed commit refused an import. After its own commit failed, the sync engine retried as it does for a peer.

**Fix.** `BundleImport` fails with `storage_failure` at the engine's next message after a failed commit.

**Cost.** None.

**Test.** `cases/store/bundle_import_hangs_on_full_disk.py`.
