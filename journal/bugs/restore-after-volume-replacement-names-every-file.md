# A restore names every file after a volume is replaced

**Found by.** The independent test of the fixes for backups.

**Symptom.** A failed disk's volume was removed, and a new disk added under its name. A restore of a time before the failure wrote the right files, but named each as uncertain and exited with 3. 0.4.0 exits with 0.

**Cause.** No revision of a file explains why it left the source, so `SourceComparison.deriveSpans` marks it as uncertain from the first unseen change of any kind, not from the volume's removal.

**Fix.** The removal is [part of each file's trace](restore-omits-file-saved-before-volume-removal.md). If the volume was the source, its files last until the new one was added.

**Test.** `restore_after_volume_replacement_names_every_file.py`. `RestoreHistoryTest.editsOfTheSourcesHideNoFile`.
