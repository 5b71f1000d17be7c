# A move to another volume evicted a phone's pinned file

**Found by** the independent test of phones and the page.

**Symptom.** The album still listed the file, but the phone deleted its bytes while the owner was off.

**Cause.** The move changes the file ID, by which alone a plan knew its bytes.

**Fix.** Unneeded files with the size of a missing one stay until the device is reachable. One whose SHA-256 equals the device's digest gets the new ID. The page hashes in slices of 1 MiB, and `GET /v1/digest` gives any phone the recorded digest of a file that it may read.

**Still open.** A file without a recorded digest at its new location is missing until its owner returns, and the pin says so. Nothing then tells the moved file from other bytes of the same name, size and mtime, so a match could serve wrong bytes.

**Cost.** Hashing those files on the phone, and a digest request for each missing file of such a size.

**Test.** `cases/phone/move_to_other_volume_evicts_phone_pin.py`, `move_to_other_volume_evicts_limited_phone_pin.py`, `move_to_other_volume_evicts_large_phone_pin.py`, and the expected failure `move_without_digest_evicts_phone_pin.py`.
