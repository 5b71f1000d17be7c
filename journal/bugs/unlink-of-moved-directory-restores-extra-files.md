# A restore had the files of a directory that was no longer linked

- **Found by** a random history of restores.
- **Symptom.** A directory had moved between volumes and was unlinked while the host was down. A restore had its five files, and exited with 0.
- **Cause.** Inferred, since that history was not kept: the link was a property of the directory's former ID, which `SourceHistory` did not read. A later change of the directory then counted as the cause of its leaving.
- **Fix.** The trace reads the properties of every ID that shares the annotations.
- **Test.** `RestoreTest.unlinkOfADirectoryThatMovedBetweenVolumesIsNotDatedAtALaterEdit`.
