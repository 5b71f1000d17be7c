# A drive's first host replaced a directory's ID with its deleted one

**Found by** the simulator: `DISKS` seed 127000725 on `ee211a57`.

**Symptom.** On a drive without birth times, a directory was ignored or trashed on one host, and returned with a new ID on a second, where it was rated. Its only file was renamed.
The first host then revived the old ID, and the rating was listed as missing.

**Cause.** A record of another host outranks a deleted one with the inode only if it resembles the entry, and the children were compared by name.

**Fix.** `MoveDetector.containsRenamedFiles` also compares their sizes and mtimes under any name.

**Cost.** Up to 16 more listings of such a directory.

**Test.** `AmbiguousIdentityTest.firstHostKeepsTheIdThatTheSecondGaveToAReturnedDirectory`.
