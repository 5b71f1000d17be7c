# A renamed folder looked deleted

**Found by** the independent test of the web page.

**Symptom.** The page said "has been deleted" of the listed folder after another device renamed it.

**Cause.** The listing knew only its path.

**Fix.** The page looks up the folder by ID after each change, and replaces the URL.

**Cost.** One request per change.

**Test.** `ConcurrentChangesIT.theListingFollowsItsRenamedFolder`.
