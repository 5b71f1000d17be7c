# A queued link opened another directory of the same name

**Found by** the independent test of clients and connectors.

**Symptom.** Offline, after two directories called `DCIM` were added to an album, both listed the files of the first.

**Cause.** The page opened a [queued link](queued-directory-link-does-not-open.md) by its name in the album. Only a device gives clashing names a suffix.

**Fix.** A queued link whose name is taken opens by its own path.

**Cost.** Until the next sync it opens outside the album, where hidden files are listed.

**Test.** `cases/phone/queued_link_opens_directory_of_same_name.py`.
