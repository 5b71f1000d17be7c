# A Live Photo's suffixed name resolves to another video

**Found by** the independent test of the core.

**Symptom.** After a photo moves beside another video of its stem, the suffixed name of its former video reads the new one.

**Cause.** Both files of a Live Photo carry the photo's suffix, so the name holds nothing that identifies the video.

**Fix.** None yet: a known issue.

**Rejected.** A suffix of both IDs would invalidate the names that clients have stored, and the video's own suffix would separate the pair in programs that join it by its stem.

**Cost.** None measured.

**Test.** `cases/folders/live_photo_suffix_resolves_to_other_video.py`, an expected failure.
