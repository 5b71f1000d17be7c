# A `chmod` that kept the mode failed reads

**Found by.** The independent test of clients and connectors.

**Symptom.** `chmod -R a+r` on readable files ended every read in progress, and gave the files new content versions.

**Cause.** Only the ctime changed, as it does for a mapped write whose mtime is restored. inotify reports `IN_ATTRIB` for both.

**Fix.** For such a ctime on a watched file, `LinuxFileSystem` takes a read lease for an instant. It is granted only while no process has the file open for writing, and a writer that has left was notified as a close.

**No fix can exist for a file without a digest.** Only a file's owner or root gets a lease, so the reads of another user's file still fail, as do those of a file that is open for writing. An attempt took every such ctime for a `chmod`. That kept those readers, but missed the write in `mappedWriteIsNoticedAlthoughAnotherProcessRestoresTheMtime`. Both give the same `statx` result and notification. Only a digest of the whole file from before the change could tell them apart, and a read has none for the bytes that it has not reached. Where one is recorded, hashing the whole file again would decide; the read fails at once instead of waiting for that. `chmodToTheSameModeFailsTheReadersOfAFileThatIsOpenForWriting` pins the outcome.

**Cost.** A writer that opens the file with `O_NONBLOCK` in that instant gets `EAGAIN`.

**Test.** `InPlaceWriteTest.changeThatWritesNothingKeepsTheVersionAndItsReaders` and `mappedWriteIsNoticedAlthoughAnotherProcessRestoresTheMtime`.
