# One unresolved pin kept a phone from freeing space

**Found by** an independent test, as a lead.

**Symptom.** While the path of one pin did not exist, "Unpin" of another deleted no file.

**Cause.** The files of the unresolved pin were unknown, so all files stayed.

**Fix.** Such a pin records the files that no other pin used when its path was first missed, and keeps only those.

**Cost.** A file that it shares with another pin was deleted with that pin, until [a later fix](unpin-deletes-files-of-unresolved-phone-pin.md). A pin that is unresolved at the upgrade keeps all unused files until it is removed.

**Test.** `PhonePinsIT.unpinFreesSpaceWhileAnotherPinHasNoTarget`.
