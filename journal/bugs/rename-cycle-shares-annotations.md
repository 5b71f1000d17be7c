# A cycle of three renames shared annotations

**Found by** the simulator: `DISKS` seed 140010932 on `da2e4a3d`.

**Symptom.** `f` moved to `d/f`, `d/f` to `d/g`, and the recent `d/g` to `f`. The unrelated files now at `d/f` and `f` showed each other's annotations.

**Cause.** `KeptOriginalMatcher` took `d/g` for the temporary file of a save that keeps the original. It ruled out only a swap of two files.

**Fix.** A file that was annotated at another path before the rename is no temporary file. The scanner already had that rule.

**Cost.** A new version that is annotated under a temporary name does not get the annotations of the original that is kept beside it.

**Limit.** A recent file without annotations that takes the path still [looks like that temporary file](undecidable-moves.md#a-rotation-shares-annotations-with-the-new-file).

**Test.** `KeptOriginalTest.annotatedFileThatTakesThePathInACycleOfRenamesSharesNothing`.
