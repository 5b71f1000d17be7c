# A reinstalled device kept listing a rewritten file's old mtime

- **Found by.** The full-size check. Priority 2.
- **Symptom.** A file was rewritten with the same size and an mtime 1 s later, just before its device was wiped. After the device had adopted its volume again, every listing kept the old mtime and content version until the file was read.
- **Cause.** Without a baseline, a whole even second near the recorded mtime passed for FAT's rounding, also on a file system that does not round.
- **Fix.** On a file system with a ctime, any other mtime is a new content version.
- **Cost.** After a volume is copied by a tool that rounds mtimes, such as tar, each file gets a new version, and is hashed and cached again. IDs stay.
- **Test.** `FileIdTest.rewriteThatLooksLikeRoundingIsListedWithItsOwnMtime`. `roundedMtimesOnCopyKeepIds` replaces a test that required the old mtime.
