# A replacement disk that came with files lost the exclusions

- **Found by** the independent test of backups and exclusions. It was a regression of [this fix](unrelated-volume-inherits-exclusions.md).
- **Symptom.** A new disk with `System Volume Information` or a manual was added under the removed volume's name. When the former files were copied onto it, every device listed the excluded directory.
- **Cause.** Any entry that the former root lacked made the root unrelated, and no fingerprint could confirm a directory that had not arrived yet.
- **Fix.** Such a root still inherits each exclusion at whose path it has nothing. A partial copy that is already there was [fixed later](replacement-disk-shares-partial-copy.md).
- **Test.** `cases/leaks/replacement_disk_with_system_files_loses_exclusions.py`.
