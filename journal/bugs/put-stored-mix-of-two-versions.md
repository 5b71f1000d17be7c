# `put` stored a mix of two versions

**Found by** the independent test of uploads.

**Symptom.** A large file that was edited in place during `put`, with its size and mtime kept, was acknowledged with its old beginning and its new end.

**Cause.** Only the size and the mtime were compared after the read.

**Fix.** The ctime is compared too. On Windows, where the JDK reports none, the file is hashed a second time.

**Test.** `cases/uploads/put_stores_mix_of_two_versions.py`.
