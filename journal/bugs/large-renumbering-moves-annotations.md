# Renumbering 50,000 files moved their annotations

**Found by.** The independent test of disks and annotations.

**How it showed.** After a renumbering while the device was stopped, IDs had changed and notes were on unrelated files.

**Cause.** At 32,768 replaced names a pass settled them all, before its listings had shown where the other inodes went.

**Fix.** Only saves of entries without annotations are settled early. Renames wait for the end of the listings. Removing the bound altogether was rejected: a
pass that exhausts the heap would fail on every retry.

**Cost.** A bound of one pending rename for each 2 KiB of heap remains, about 130,000 at 256 MB. Beyond it the old behaviour returns.

**Test.** `cases/identity/large_renumbering_moves_annotations.py`.
