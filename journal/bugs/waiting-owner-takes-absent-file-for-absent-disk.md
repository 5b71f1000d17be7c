# An owner that waits after a restore takes an absent file for an absent disk

**Found by** the independent test of the core and its connectors, as stale bytes from a connected owner in a history under load.

**Symptom.** The NAS was restored while a member is off, so its volume is `waiting`, which can last weeks. A file is then deleted, or renamed and rewritten. Other devices return its previous bytes from their caches with 200,
and `whereis` lists it as a confirmed copy and exits with 0. A file that is rewritten at its path gets 409 from both. `whereis --verify` exits with 1 and says that the file "is not on this device's disks".

**Cause.** For an absent path, `VerifiedFiles.hasChangedOnDisk` is true only if the volume is `failed`, because a waiting scanner has not checked that its disk is present. The owner therefore answers `owner_unreachable`,
after which a reader uses its cache, and `CopyChecks.isRefuted` counts the copy. The owner serves the unchanged files of the same directory meanwhile.

**Fix.** None yet.

**Tests.** `cases/content/whereis_confirms_deleted_copy_of_waiting_owner.py` and `waiting_owner_lets_cache_serve_moved_file.py`, which are expected to fail.
