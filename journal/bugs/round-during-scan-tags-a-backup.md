# A round of matching during a scan put a tag on an editor's backup

**Found by** repeated runs of the scan tests under load.

**Symptom.** `RestoredStateTest.fileThatIsSavedWithABackupAfterALostRenameKeepsItsTag` now and then found the tag on `renamed.bak` too. Plain use can show it: a file is renamed back from its backup, and saved with a backup within 10 minutes.

**Cause.** A scan commits the new backup before the save. In between, both records have one inode, and the backup is at a name that the file has left. `MatchRound.connectDisplacedLinks` took them for hard links.

**Fix.** It writes no edge if the disk has another inode at the file's path.

**Cost.** One `stat` for each such pair.

**Test.** `BackupRenameTest.backupAtAFormerNameGetsNoTagFromARoundDuringTheScan` pauses the scan between the two commits.
