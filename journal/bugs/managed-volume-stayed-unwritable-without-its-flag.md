# A managed volume stayed unwritable once `.hometree` was deleted

**Found by** an independent test of uploads.

**Symptom.** Every upload got "not attached", and no command repaired the volume.

**Cause.** The scanner writes the marker again, but not `.hometree/managed`. `volume add --managed` refused the directory as overlapping itself.

**Fix.** That command restores the file for the attached volume, and the refusal names it. `volume accept` does not: it does not say that the volume is managed, so a forged record could then make an ordinary volume writable.

**Test.** `cases/uploads/managed_volume_stays_unwritable_without_its_flag.py`.
