# An open directory left its album when it was renamed

**Found by** the review of the fixes for content.

**Symptom.** A directory that was open below an album in the mount listed its hidden files once it, or the linked directory above it, was renamed on its disk.

**Cause.** `DirectoryPaths` tried only the old name below the parent, and then the canonical path.

**Fix.** It tries each suffix of the canonical path below each ancestor that is not on that path.

**Cost.** Up to the product of the two depths in lookups, once after a rename. A directory that has left the album, or whose name gets a suffix there, continues at its canonical path.

**Test.** `cases/content/open_directory_leaves_album_when_renamed.py`.
