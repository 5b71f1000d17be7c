# A moved file blocked every pin of a nearly full phone

**Found by** the review of the fixes for phones.

**Symptom.** After a pinned file changed volume, the phone stayed at "Getting ready" and downloaded nothing.

**Cause.** [Storing the bytes under the new ID](move-to-other-volume-evicts-phone-pin.md) needs room for a second copy. Its failure ended each run before the old copy was deleted.

**Fix.** If the storage is full, the old copies are deleted and the downloads proceed.

**Cost.** Such a phone needs the owner to get the file again.

**Test.** `cases/phone/moved_file_blocks_pins_near_quota.py`. The expected failure `move_near_quota_evicts_phone_pin.py` shows the cost.
