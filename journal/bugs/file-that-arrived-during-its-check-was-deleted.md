# A file that arrived during the check of its absence was deleted

- **Found by** `cases/disks/copy_to_replacement_disk_deletes_entries_and_changes_ids.py`, once, on an overloaded machine: 2 of 200 files got new IDs.
- **Cause.** On an unconfirmed disk or a pool, `MissingEntries.confirmDeletion` reads the absent path again, and took any entry there for one of another type. A file that `rsync` had written since the first read was therefore deleted, and then recorded as new.
- **Fix.** The types are compared.
- **Test.** `CopiedMarkerTest.fileThatArrivesWhileItsAbsenceIsCheckedKeepsItsId`.
