# `get` stops at a file that is too large for the destination

**Found by** the independent test of the clients.

**Symptom.** One write failed with `EFBIG`, as it does for a video of 4 GiB on FAT32. `get` printed only "File too large" and exited with 1. It named no file, and did not copy the rest of the directory.

**Cause.** `GetCommand.runDownload` handles `FileSystemException`, but a failed write is a plain `IOException`.

**Fix.** Every failure of the destination names its file, and the others are copied. Only a full disk ends the command early.

**Test.** `cases/content/get_aborts_on_file_too_large.py`. It uses `RLIMIT_FSIZE`.
