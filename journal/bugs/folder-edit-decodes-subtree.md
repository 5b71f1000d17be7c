# Each edit in a folder made all requests wait for its whole subtree

- **Found by.** Thread dumps during the full-size check. Priority 2.
- **Symptom.** Listings missed the 3 s on busy devices. In the 30 s after a start, 83 of 218 sampled requests that ran or waited for a lock or result were deriving the tree or waiting for that.
- **Cause.** A new link marks its folder as edited, and `FolderTree` decoded every descendant of a changed folder again, under the lock that each request takes. The check creates over 1,000 folders.
- **Fix.** The descendants of a folder that stays live below the same parent are kept.
- **Cost.** None.
- **Test.** `TreeIndexTest.anEditOfALiveFolderDecodesNoSubfolderAgain`. `TreePropertyTest` and `AlbumPropertyTest` check the results.
