# A power loss soon after a restore lost a saved edit

**Found by** the independent test of the core.

**Symptom.** The device did not start: `format`, the key and the table files were empty.

**Cause.** A restore is a plain copy, which was still in the page cache when the device acknowledged an edit.

**Fix.** Each start syncs the files at the top of the state directory and in both copies of the store, and those directories.

**Cost.** One fsync per file at each start, [except for the unchanged table files](start-syncs-every-store-file.md).

**Test.** `cases/store/power_loss_after_restore_loses_saved_edit.py`.
