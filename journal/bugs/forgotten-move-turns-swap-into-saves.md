# After too many renames, a swap passed for two saves

**Found by** the simulator with lowered caps (`experiments/planted-faults/run.py --low-caps`), in 1 of 600 seeds of `FILES`.

**Symptom.** Two recently scanned files exchange their names, and keep the IDs of the names. An annotation that another device has just written lands on the other file.

**Cause.** A young file that takes a name counts as a temporary file, unless that name was renamed away. `DirtyPaths` remembers 32,768 such names, and dropped older ones without a trace.

**Fix.** Once one is dropped, every path counts as a possible source until the scanner is idle.

**Cost.** During such a flood, a save through a temporary file whose name is not derived from its target's can change the ID.

**Test.** `DirtyPathsTest.moveSourceOutlastsMoreMovesThanAreStored`.
