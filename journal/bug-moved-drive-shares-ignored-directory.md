# A drive at another mount point shared an ignored directory

- **Found by** the independent test of the operator's tools.
- **Symptom.** A drive's ignore file had `/media/jo/TRAVEL/Private`. At another mount point, `Private` was indexed and served with no warning.
- **Cause.** `LineCorrector` took the line for a relative path, because the drive had a directory `media`. It also knew only the usual prefixes of mount points.
- **Fix.** A line that looks absolute is relative only if its first two names exist. An anchored line that [starts like a Unix path](bug-anchored-ignore-line-excludes-original.md) and has the name of the file's directory is also read from there.
- **Rejected.** Trying every suffix of every anchored line would make `/build/docs` ignore `/docs`.
- **Limit.** A line such as `/data/Private`, with neither a usual prefix nor the directory's current name, cannot be told from a relative path, and applies only at that mount point.
- **Cost.** None beyond a few more corrections, each reported when it applies.
- **Test.** `IgnoreRulesTest.absolutePathFromAnotherMountPointStillApplies`.
