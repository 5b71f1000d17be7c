# After a restore, a save of a swapped file is recorded under the other ID

**Found by** the simulator: `FILES` seed 140018167 on `da2e4a3d` and `6b702648`.

**Symptom.** Two files were swapped after a backup. Then one left the volume, and the other was saved by a rename. After the restore, the saved file's annotations are listed as missing, and it has the other file's ID.

**Cause.** Both inodes are gone, so a scan before the first sync records the save under the ID that the name had in the backup, and deletes the other. The match by path refuses that ID as an older, renamed file.

**Failed attempt.** Accepting an older file if the deletion is a bare tombstone made the seed and the test pass. It also put a tag that arrived late on an unrelated file that had been renamed to the path and edited, so it was reverted.

**Fix.** `MisplacedSaveRepair` restores the other scan's revisions of both files, and the next pass records the save again. It applies if the disk matches the save and not the other scan, and the file was not written in place.
The first version left the wrong save's `inode` record, which connected the two files again in 1 of 8 runs.

**Tests.** `LostSwapTest`.
