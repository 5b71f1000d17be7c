# Removing a hidden backup hid the originals

**Found by** the independent test of disks and annotations.

**Symptom.** A backup directory was hidden and its volume removed. The originals left every rule folder, also after `volume restore`.

**Cause.** The removed directory matched the originals by its sample, and shared `hidden`.

**Fix.** A hidden directory does not match one that existed when it was hidden, or a day before its deletion: a person had left that one visible.

**Cost.** A directory that is copied, then hidden, then deleted is listed as missing. Other annotations still pass to the copy [until `volume restore`](restored-volume-shares-annotations-with-copies.md).

**Test.** `ContraryEvidenceTest.hiddenFlagPassesOnlyToALaterCopy`.
