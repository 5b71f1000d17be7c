# An unsynced annotation of a new file leaves with a corrected save

**Found by.** The simulator: `DISKS` seed 900000179, which also fails on `36c0bc8c`.

**How it showed.** A tagged file went to the trash and a new one took its name, which counts as a save. Another device wrote a note on the new file. Before that synced, the old inode returned, and took the ID and the note.

**Cause.** `AssumedSaves` keeps the ID at the name if it has been annotated since the save, but cannot know of an annotation that has not arrived. Only the first annotation records the version that its device listed.

**Fix.** None yet. Each annotation would have to name that version, which changes its record.

**Test.** `IdentityLimitsTest.unsyncedTagOfANewFileStaysWithItWhenTheReplacedInodeReturns`, which is expected to fail.
