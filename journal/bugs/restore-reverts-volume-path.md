# A restore set a moved volume back to its old path

**Found by** the independent test of the release's procedures.

**Symptom.** A volume was added again at a new path after the backup. After the restore and a sync it stayed `unavailable`, and no device could read its files.

**Cause.** The device took only the options from the [replicated attachment](restore-shares-excluded-credentials.md), and kept the backup's path.

**Fix.** If that path lacks the current disk, the device attaches the volume at a recorded path that has it. As for a [later volume](restore-detaches-later-volume.md), this needs the marker.

**Cost.** Two reads of a marker per second while such a disk is at neither path.

**Test.** `RestoredAttachmentsTest.movedVolumeIsAttachedAtItsLaterRoot` and `laterRootIsAttachedOnlyOnceItHoldsTheVolume`.
