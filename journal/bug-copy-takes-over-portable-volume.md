# A copy of a portable drive took over its volume

**Found by.** The review of the fixes for copies, from a lead of the maintainer.

**How it showed.** A current copy that was added under another name was adopted as the portable volume.

**Cause.** Only an outdated marker was refused under another name.

**Fix.** A marker that was evidently written to another root is refused too, with the same remedies. A copy from FAT to a disk without birth times, or a block-level clone, gives no such evidence and is still adopted.

**Cost.** A drive whose root has another identity on a new host must be added there under its present name.

**Test.** `OldCopyTest.currentCopyOfAPortableDriveIsRefusedUnderAnotherName`.
