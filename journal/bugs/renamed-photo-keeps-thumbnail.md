# An edited and renamed photo kept its thumbnail

**Found by.** The developer of the content fixes.

**Symptom.** A photo without a digest was edited with its size and mtime kept, and renamed. Its cached thumbnail stayed until the file was read.

**Cause.** The rename explains the new ctime, so the version is renewed only by an open, and a cached thumbnail needed none.

**Fix.** If the retained history shows another name for the listed content version, `Derivations` has a reachable owner open the file first.

**Cost.** The first thumbnail request after a rename renews an unverified version, as a read does, so pins fetch the photo again. Later ones for a renamed file that kept its version take a round trip.
Doing the same for every unverified file was rejected: each start would renew all photos on FAT. A rewrite there that nothing notified keeps its thumbnail until it is read.

**Test.** `ThumbnailPinTest.cachedThumbnailOfARenamedFileIsConfirmedByAConnectedOwner` and `cases/content/edited_and_renamed_photo_keeps_thumbnail.py`.
