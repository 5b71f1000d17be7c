# A phone kept only one of several equal files that moved

**Found by** the review of [the fix for moved pinned files](move-to-other-volume-evicts-phone-pin.md). Priority 3.

**Symptom.** Two pinned files with equal bytes moved to another volume, and their owner stopped. The second did not open offline, although its digest was recorded.

**Cause.** The phone kept one source per digest, and deleted it after the first file.

**Fix.** The file that has received the bytes is the source of the next one.

**Cost.** None.

**Test.** `cases/phone/move_of_equal_files_evicts_phone_pin.py`.
