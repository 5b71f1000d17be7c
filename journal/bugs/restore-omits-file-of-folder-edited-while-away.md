# A restore omits a file of a folder that was edited on a trip

**Found by.** The independent test of the fixes for backups.

**Symptom.** A laptop that was away linked a file into a subfolder and then deleted that, or created a file and then edited the rule that it matched. A restore of a time between the two lacked the file, and exited with 0. So does 0.4.0.

**Cause.** `SourceComparison` evaluates only the present folders and rules, and records a gap only between two unseen edits of one folder.

**Fix.** `FormerParts` lists the folders and rules that the source has lost since the last plan, and each changed entry is tested against them. The random histories then showed the reverse too: a new rule matched a file until its rename. A gap for every edit was rejected, because it names no file and makes each restore of that trip exit with 3.

**Test.** `restore_omits_file_of_folder_edited_while_away.py`. `RestoreHistoryTest.editsOfTheSourcesHideNoFile`.
