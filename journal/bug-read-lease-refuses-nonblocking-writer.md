# The read lease can fail another program's open

**Found by** the independent test of the clients.

**Symptom.** A program ran `chmod` with the same mode on a recently read file, and then opened it with `O_WRONLY | O_NONBLOCK`. In a loop of 15 s, one open failed with `EAGAIN`.

**Cause.** The [lease](bug-chmod-to-same-mode-fails-read.md) that proves that no process has the file open for writing.

**Still open.** No fix was tried. The kernel refuses such an open during any lease, and without the lease every such `chmod` fails the reads in progress, which is far more frequent.

**Test.** `cases/content/read_lease_refuses_nonblocking_writer.py` is an expected failure.
