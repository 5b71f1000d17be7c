# The first-run page took another computer's volume

**Found by.** The independent test of disks and annotations.

**How it showed.** A new laptop had an incomplete copy of the desktop's `Documents`. Ticking it on the first-run page moved the volume to the laptop, and the desktop's files left the tree.

**Cause.** An equal name states the intent to replace a volume's disk, but the page chose the name itself.

**Fix.** The page sends no name. The device then uses the directory's, and a copy of another active device's fixed disk is a new volume. The disk itself, and a reinstalled device's own backup, are still adopted.

**Test.** `CopiedMarkerTest`, `cases/disks/first_run_takes_volume_from_other_computer.py`.
