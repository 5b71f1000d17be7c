# A large salvage revived a deleted album on one device

**Found by** the review of the fixes for folders.

**Symptom.** A laptop salvaged 45,000 links into albums that a NAS had since deleted. After the sync the NAS listed their folder and the laptop did not, with equal digests, until the NAS restarted. 9,000 links did not show it.

**Cause.** A deletion covers a copy only through its provenance, which can be in a later batch. `Changes` did not derive the folders again for that batch.

**Fix.** It does so for every provenance property, because a link has its provenance on the file.

**Cost.** One pass over all folders for each commit with provenance. The folder can still show between the two batches.

**Test.** `SalvageProvenanceTest`.
