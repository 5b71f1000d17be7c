# The oracle dropped the evidence of every annotated entry

**Found by** the independent review of `26444e9e`.

**Symptom.** In the round of an edit, the simulator and `check files` no longer required the entry or its ancestors to be followed by name, size and mtime.

**Cause.** `AnnotationActions` kept only the listed entries below the target's path, and then looked for the target itself among them. So every edit counted as one of an incompletely listed directory.

**Fix.** The target stays among them.

**Cost.** Sweeps of the commits in between checked less.

**Test.** None of its own. `SimulationTest` runs with the stricter oracle.
