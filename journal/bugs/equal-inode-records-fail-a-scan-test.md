# Two hosts' equal inode records failed a scan test now and then

**Found by** continuous integration.

**Symptom.** `MultipleHostsTest.driveEditedOnTwoUnsyncedHostsHasNoStaleOrDuplicateEntry` found a conflict, in 13 of 1,504 runs with 12 JVMs on 6 cores.

**Cause.** A host records the inode of an annotated file 250 ms after the edit. If the former host did so between the two directions of the first sync, the next host wrote the record too. Both revisions name the same inode, at different content versions. No interface shows that record, but `TestDevice.hasConflicts` counted it.

**Fix.** The test was wrong: a host cannot know of its successor before it has synced. `hasConflicts` accepts an inode record whose leaves all name one inode. Every other conflict, hidden or visible, still counts.

**Cost.** None in the product.

**Test.** The same test. In 2,979 runs with 14 JVMs on 6 cores, the race occurred 20 times and no run failed.
