# A file under a write lease was refused

**Found by.** The independent test of the design.

**Symptom.** A read got 503 while a process held a lease, as Samba and knfsd do.

**Cause.** With `O_NONBLOCK`, `open` starts the release and fails with `EAGAIN`.

**Fix.** `LinuxFileSystem` repeats the open until the kernel's own limit for a release has passed. Capture dates had the same mistake.

**Cost.** A holder that does not answer delays the read by up to 45 s.

**Test.** `cases/content/leased_file_read_is_refused.py`.
