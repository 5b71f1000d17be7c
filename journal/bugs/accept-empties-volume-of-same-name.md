# `volume accept` emptied another volume of the same name

**Found by.** The independent test of volumes and annotations.

**How it showed.** A restoration left two volumes named `photos`. `volume accept photos` deleted the entries of the one that was unplugged.

**Cause.** `accept`, `edit` and `rescan` took the first attached match of a name.

**Fix.** An ambiguous name is refused with the IDs, as for `volume remove`.

**Cost.** None.

**Test.** `VolumeManagerTest.acceptRefusesANameThatTwoAttachedVolumesHave`.
