# Caches served a file of a directory that had become private

**Found by.** The independent test of the operator's tools.

**Symptom.** After `chmod 700` by another user and a rewrite, other devices returned the old bytes with status 200 while the owner was connected.

**Cause.** `VerifiedFiles` reported every failure to open as `OWNER_UNREACHABLE`, which permits caches, holders and copies.

**Fix.** It is `REVISION_CHANGED` if the status shows a change, or if permissions hide the status. A failing disk still lets a backup serve.

**Cost.** Such a file is unreadable, also from a pin, while its owner is connected.

**Test.** `cases/content/unreadable_directory_serves_stale_cache.py`.
