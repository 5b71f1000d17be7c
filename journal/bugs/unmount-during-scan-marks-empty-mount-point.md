# The marker was written into an empty mount point

**Found by.** The independent test of the operator's tools.

**How it showed.** A drive was unmounted during a commit. The mount point became the volume, all entries were deleted, and the drive returned as `old_copy`.

**Cause.** Each write of the marker created its directory in whatever was at the path.

**Fix.** The directory is created in a separate step, only if there is no marker, and the root's identity is checked before and after it. The write itself fails
in an empty mount point.

**Cost.** One more read of the marker and of the root's status for each write.

**Test.** `SwappedDiskTest.markerIsNotWrittenIntoEmptyMountPoint`.
