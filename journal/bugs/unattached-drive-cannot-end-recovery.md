# A drive started a recovery that it could not end

**Found by.** The review of the fixes for bundles.

**How it showed.** A device was restored from before `volume add`. Adding the drive again started a recovery and was refused. It was still refused when the drive returned with a complete bundle.

**Cause.** Only `volume add` reads the bundles of an unattached drive, and a recovering device refused it first.

**Fix.** The request imports the bundles before it checks the session.

**Cost.** None.

**Test.** `cases/sync/unattached_drive_cannot_end_recovery.py`.
