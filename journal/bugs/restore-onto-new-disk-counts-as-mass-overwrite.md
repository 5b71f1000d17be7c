# A restore onto a new disk counted as a mass overwrite

**Found by** the independent test of the guide for a failed disk.

**Symptom.** The host kept an equal version of each restored file, and suspended expiry.

**Cause.** The files had new content versions, and nothing compared their digests.

**Fix.** Content with an equal digest is no loss. If its mtime and permissions are equal too, the versions are joined. See [the design](../backup-expiry.md).

**Test.** `restore_onto_new_disk_counts_as_mass_overwrite.py`.
