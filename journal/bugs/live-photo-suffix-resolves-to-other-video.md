# A Live Photo's suffixed name resolved to another video

**Found by** the independent test of the core.

**Symptom.** After a photo moved beside another video of its stem, the suffixed name of its former video read the new one.

**Cause.** Both files of a Live Photo carried the photo's suffix, so the name held nothing that identified the video.

**Fix.** Their shared suffix also has a hash of the video's ID, which a video must match. The photo resolves with any hash, or none.

**Rejected.** The video's own suffix would separate the pair in programs that join it by its stem.

**Cost.** The names of a Live Photo that clashes are 7 characters longer and change once at the upgrade, so a mirror copies them again. The photo's earlier name still resolves; the video's gives 404.

**Test.** `CopyListingTest.suffixedNamesOfALivePhotoNeverResolveToOtherFiles`.
