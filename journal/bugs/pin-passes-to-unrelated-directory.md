# A pin passed to an unrelated directory of the same name

**Found by** the review of the fixes for content.

**Symptom.** A laptop pinned `a/Trip` while it was cut off. The NAS deleted that directory and got an unrelated `b/Trip`. After the sync the laptop pinned `b/Trip`.

**Cause.** Only the owner sampled a pinned directory. One that was deleted before the marker arrived had no sample, and was matched by its name and time.

**Fix.** The pinning device writes the sample with the marker, as an annotation does.

**Cost.** None measured. A directory that had no files when it was pinned and deleted is still matched by its name, as an annotated one is.

**Test.** `PinnedDirectoryTest.pinThatArrivesAfterTheDeletionFollowsOnlyAMove`.
