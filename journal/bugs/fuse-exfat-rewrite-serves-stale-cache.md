# A rewrite on exFAT through FUSE made no new version

**Found by.** The independent test of outside specifications.

**Symptom.** A write that kept the size and restored the mtime was notified, but the owner went on confirming a reader's old cache.

**Cause.** `statfs` names FUSE and not its driver, and exfat-fuse reports the mtime as the ctime. The volume counted as having ctimes, so notified writes were not tracked.

**Fix.** On FUSE, an entry whose ctime equals its mtime in whole seconds has no ctime. The mount table cannot decide it: exfat-fuse and ntfs-3g both have the type `fuseblk`. Identities are computed as before.

**Cost.** Such volumes, sshfs included, get the costs of FAT: a read waits up to 2 s after a write, and files are unverified after a restart.

**Test.** `cases/content/fuse_exfat_rewrite_serves_stale_cache.py`.
