# The read lease can fail another program's open

**Found by** the independent test of the clients.

**Symptom.** A program ran `chmod` with the same mode on a recently read file, and then opened it with `O_WRONLY | O_NONBLOCK`. In a loop of 15 s, one open failed with `EAGAIN`.

**Cause.** The [lease](chmod-to-same-mode-fails-read.md) that proves that no process has the file open for writing.

**Still open.** The kernel refuses such an open during any lease, so [an experiment](../../experiments/write-detection/probe_write_detection.py) on ext4 tried other ways to tell the `chmod` from a mapped write that is synced and whose mtime is restored:

| Replacement | Result |
|---|---|
| The status | Only the ctime changes in both |
| inotify | One `IN_ATTRIB` in both |
| Dirty pages from `cachestat` | 0 in both |
| `/proc/PID/maps` | Unreadable for another user's process, such as a file server |

Without the lease, either every such `chmod` fails the reads in progress, or such a write is served under the old revision. A lease only while a reader has the file open would fail a download that continues with another range request.

**Test.** `cases/content/read_lease_refuses_nonblocking_writer.py` is an expected failure.
