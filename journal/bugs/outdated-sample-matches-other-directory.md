# An earlier ID's sample matched the directory that had got its files

**Found by** the simulator: `FILES` seed 90072046 and `DISKS` seed 90031814 on `5ebc067d`.

**Symptom.** Files were moved out of a directory that had changed its ID. A later copy of their new directory got its annotations.

**Cause.** The earlier ID keeps its sample. That counted as outdated only after a day, or if a later ID had a later timestamp, which a clock that was set back prevented.

**Fix.** It is also outdated once a live member has been emptied, and a member in a volume in use counts as later than one in a removed volume.

**Cost.** A renamed target that is first scanned after a matched backup was emptied gets nothing.

**Test.** `ChainedChangesTest`: `sampleOfARemovedVolumeIsOutdatedAfterTheClockWasSetBack` and `copyOfTheDirectoryThatTookTheFilesOfAMovedOneGetsNothing`.
