# A refused `volume add` renamed the real volume

**Found by** the independent test of disks and annotations.

**Symptom.** Adding an old backup of a portable drive under another name failed with `old_copy`, but the drive's volume had the new name and path.

**Cause.** The volume was adopted before the scanner compared the marker's position.

**Fix.** `VolumeRegistrar` compares it first, and refuses without a change. Under the volume's own name an old copy is still attached, since `volume accept` needs that once the current disk is lost.

**Cost.** None known.

**Test.** `VolumeAdoptionTest.oldCopyUnderAnotherNameIsRefusedAndChangesNothing`.
