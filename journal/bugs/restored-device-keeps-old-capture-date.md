# A restored device kept a photo's old capture date

**Found by** writing a test for a known issue.

**Symptom.** A photo was indexed after a backup of the state directory. Its date was then edited with an equal size and mtime, and the backup was restored. The old date stayed until the file was read.

**Cause.** The record returns from a peer, but its baseline does not, so no ctime shows the edit. A reinstalled device was not affected, because it reads all dates again.

**Fix.** The scanner reads the date of each recorded file that has no baseline.

**Cost.** One reading for each photo that is newer than the backup, or that another host has added to a portable drive.

**Test.** `RestoredCaptureDateTest`.
