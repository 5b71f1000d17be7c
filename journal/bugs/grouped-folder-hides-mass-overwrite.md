# A grouped folder hid a mass overwrite

**Found by** the independent test of backups.

**Symptom.** All files of a folder that is grouped by year were overwritten. Nothing was suspended, and every original expired.

**Cause.** Losses were counted per listing, and a file that changed its content and its group matched neither branch.

**Fix.** A loss is derived from the history of a file, whichever listings have it. See [the design](../backup-expiry.md).

**Test.** `mass_overwrite_in_grouped_folder_expires_originals.py`.
