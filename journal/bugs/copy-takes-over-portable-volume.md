# A copy of a portable drive took over its volume

**Found by.** The review of the fixes for copies, from a lead of the maintainer.

**How it showed.** A current copy that was added under another name was adopted as the portable volume.

**Cause.** Only an outdated marker was refused under another name.

**Fix.** The marker of a portable volume is refused under any other name. Requiring evidence of a copy was not enough: a block-level clone gives none.

**Cost.** A portable drive must be added on a new host under its present name, which the refusal states.

**Test.** `OldCopyTest.currentCopyOfAPortableDriveIsRefusedUnderAnotherName` and `cloneOfAPortableDriveIsRefusedUnderAnotherName`.
