# Only half of a merged album could be restored

**Found by** the independent review of the folder and rule fixes.

**Symptom.** One device deleted a merged album while another renamed it, and the deletion was kept. The album was then listed twice as deleted. Restoring one entry brought back half of the links, and the other was refused with `already_exists`. Version 0.2.0 restored both, one by one.

**Cause.** `FolderWriter.extendDeletion` gave each merged record the vector of its own subtree, but a restore recognizes the records of one folder by their equal vectors.

**Fix.** A resolution writes the vector of the whole merged folder, as a deletion does.

**Cost.** None measured.

**Test.** `ConcurrentFoldersTest.mergedAlbumThatAResolutionDeletedIsRestoredWhole`.
