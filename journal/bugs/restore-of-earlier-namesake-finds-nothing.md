# A restore of an earlier file found nothing once its name had namesakes

- **Found by** the independent test of the fixes of backups.
- **Symptom.** `backup restore /Papers/report.pdf --before TIME` found nothing, after that file was deleted and the folder had gained `report.pdf` and `Report.pdf`.
- **Cause.** The present tree resolves the name without a suffix to the new `report.pdf`, and `CatalogPath` limited the restore to that file.
- **Fix.** Only a name with a suffix selects one file.
- **Test.** `cases/backups/restore_of_earlier_namesake_finds_nothing.py`.
