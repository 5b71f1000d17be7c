# Rapid saves with a backup left the tag behind

**Found by** the independent test of the operator's tools.

**Symptom.** A script saved one file five or more times, with `mv f f~; mv work f`, while scans came between those steps. The tag ended on `f~`, or was listed as missing.

**Cause.** Each save added a revision to the record of `f~` or `work`. A history has four, so it lost the rename that lets `f` reclaim its ID, or the creation that shows `work` to be a temporary file.

**Fix.** Both checks use `EntryHistory.readWithRecentRows`, which adds the superseded rows of the last 10 minutes.

**Cost.** None measured. Those rows last only until the index is compacted, and only those of one run count. Two saves between two scans can still change the ID.

**Test.** `cases/identity/rapid_saves_with_backup_lose_tag.py`.
