# A mounted share was reported as not mounted

**Found by.** The independent review of the volume fixes.

**How it showed.** The largest directory of a nested pool was renamed while the device was stopped. The problem said that the drive was not mounted, and that `volume accept` would drop its entries. That command kept all IDs.

**Cause.** An empty mount point and a disk with other files had one message.

**Fix.** The second has its own.

**Cost.** None.

**Test.** `MountsTest`: `otherDiskAtMountPointDeletesNothing`.
