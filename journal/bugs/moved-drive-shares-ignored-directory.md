# A drive at another mount point shared an ignored directory

- **Found by** the independent test of the operator's tools.
- **Symptom.** A drive's ignore file had `/media/jo/TRAVEL/Private`. At another mount point, `Private` was indexed and served with no warning.
- **Cause.** `LineCorrector` took the line for a relative path, because the drive had a directory `media`. It also knew only the usual prefixes of mount points.
- **Fix.** A line that looks absolute is relative only if its first two names exist. An anchored line that [starts like a Unix path](anchored-ignore-line-excludes-original.md) and has the name of the file's directory is also read from there.
- **Rejected.** Trying every suffix of every anchored line would make `/build/docs` ignore `/docs`.
- **Second fix.** A line such as `/data/Private`, with neither a usual prefix nor the directory's current name, looks like a relative path, and applied only at that mount point.
  It is now also read from each root in the attachment records of all devices, and a drive that is found at a new root records it. A root that the volume had only under 0.2.0, or before it was added, is not known.
- **Cost.** None beyond a few more corrections, each reported when it applies.
- **Test.** `IgnoreRulesTest.absolutePathFromAnotherMountPointStillApplies` and `absolutePathFromAnUnconventionalMountPointStillApplies`.
