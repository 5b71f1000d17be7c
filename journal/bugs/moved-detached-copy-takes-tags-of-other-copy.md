# A moved copy took the tags of the copy that it was detached from

**Found by** a tester of 0.4.0.

**Symptom.** The directory of one of two detached copies was copied to another volume. The other copy was deleted, and then that directory. The moved file had the tags of the other copy.

**Cause.** The first deletion matched the new file by content. That edge was provisional, but only a target that was written after the deletion could refute it.

**Fix.** `MatchVetoes` also takes the later deleted copy for the origin if only it had the name and the directory name of the target. The edge is withdrawn, and that copy matches. Between the two deletions the file still shows the other tags.

**Test.** `cases/volumes/moved_detached_copy_takes_tags_of_other_copy.py`.
