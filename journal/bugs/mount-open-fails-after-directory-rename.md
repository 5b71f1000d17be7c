# An open in the mount failed just after its directory was renamed

- **Found by** the review of the mount's directory nodes.
- **Symptom.** A relative `open` in a renamed working directory gave `ENOENT` for up to 0.1 s.
- **Cause.** The kernel still had the file's node, whose path had the directory's old name.
- **Fix.** The open answers `ESTALE`. The kernel then repeats the lookup, which follows the directory or gives `ENOENT`.
- **Cost.** One more request for a file that was just deleted.
- **Test.** `FuseMountTest.fileOpensJustAfterItsWorkingDirectoryIsRenamed`.
