# The ZIP of a linked directory was named `hometree.zip`

**Found by** the review of the fix that omits hidden files from that archive, which had introduced it.

**Symptom.** "Download" on `/Album/Trip` saved `hometree.zip` instead of `Trip.zip`.

**Cause.** The page now downloads it as a selection, and every selection had the default name.

**Fix.** A selection of one directory has that directory's name.

**Cost.** None. As in every selection, the members are below `Trip/`.

**Test.** `BrowsingApiTest.archiveOfOneSelectedDirectoryHasItsName`.
