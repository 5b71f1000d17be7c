# A shared hard link ended an exclusion

**Found by.** The independent review of the fix for `shared_copy_is_excluded_after_rename.py`, which had introduced it.

**How it showed.** One file of an excluded directory had a hard link in the shared tree. After all its files had moved into a new directory, all were listed.

**Cause.** A directory that resembles an excluded one counted as a shared copy if the inode of any sampled file was listed.

**Fix.** Most of the sampled files must be listed. That still ended the exclusion if most had shared links, so a file now counts only if its record has left its own path.

**Cost.** None.

**Test.** `cases/leaks/shared_hard_link_ends_exclusion.py`; `ExcludedDirectoryTest.filesWithSharedHardLinksStayExcludedInANewDirectory`.
