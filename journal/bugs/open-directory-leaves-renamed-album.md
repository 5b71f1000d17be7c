# An open directory left its renamed album

**Found by** the independent test of the clients.

**Symptom.** A directory that was open below an album in the mount listed its hidden files once the album was renamed.

**Cause.** `DirectoryPaths` found it again at its canonical path.

**Fix.** It first tries the old name below the parent's current path.

**Cost.** One more lookup after a rename. [A later fix](open-directory-leaves-album-when-renamed.md) covers renames on the disk.

**Test.** `cases/content/open_directory_leaves_renamed_album.py`.
