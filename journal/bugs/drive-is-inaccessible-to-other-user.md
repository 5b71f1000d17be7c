# One host's umask or user ID locked the others out of a drive

**Found by** the independent test of the operator's tools.

**Symptom.** After a host with umask 077 had scanned an ext4 drive, a host with another user ID could neither add nor scan it. After root had added a user's drive, that user could never write a bundle to it.

**Cause.** The marker and the bundles had their writer's umask, and so had the deletion log, as the independent test of this fix found. Their directories got the group and permissions of the drive's root, but not its owner.

**Fix.** `MarkerDirectories` writes each file with mode 644, so that its directory alone decides who reads it, and gives a new directory its parent's owner.

**Cost.** A directory that root has already created needs `chown` once.

**Test.** `cases/sync/drive_is_inaccessible_to_other_user.py`.
