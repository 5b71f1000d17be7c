# The listing of an open directory fails while its parent is renamed

**Found by** the independent test of the clients, under load.

**Symptom.** A program listed an open directory on the mount while its parent was renamed on the disk. Some listings failed with `ESTALE`, and the mount logged that the former name does not exist. No fault is needed.

**Cause.** `TreeFileSystem.readDirectory` finds the current path and then lists it. If the rename arrives in between, `DirectoryHandle.rewindListing` throws `not_found`, which leaves the loop that would follow the rename.

**Fix.** After that failure, the directory is located again by its ID, and listed at its new path.

**Test.** `cases/content/open_directory_listing_fails_during_rename.py`.
