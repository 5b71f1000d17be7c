# A restore omits a file that was saved before its volume was removed

**Found by.** The independent test of the fixes for backups.

**Symptom.** A backed-up device saved a file while away, and then removed the volume. A restore of a time between the two neither wrote nor named the file, although the backup had its previous version. So does 0.4.0.

**Cause.** Inferred: the removed volume has no listing, so the save counts as the one change that can have made the file leave the source.

**Fix.** `FormerParts` gives each removed volume its former folder and its removal, which the trace of a file replays. After a volume's rename, or its move to another host, the file is uncertain.

**Test.** `restore_omits_file_saved_before_volume_removal.py`. `RestoreHistoryTest.editsOfTheSourcesHideNoFile`.
