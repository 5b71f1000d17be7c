# A full disk refused request bodies of 4 KiB or more

**Found by** The developer of the HTTP server, by reading the code.

**Symptom.** Such a request failed with `storage_failure`, even if it needed no write.

**Cause.** Its body was always [received into a file](../request-memory.md#stalled-uploads).

**Fix.** If the disk refuses that file, the rest of the body is read into reserved heap.

**Cost.** On a full disk, a stalled upload holds its reservation for up to 20 s. A bundle still needs disk space.

**Test.** `cases/content/large_body_is_refused_on_full_disk.py`.
