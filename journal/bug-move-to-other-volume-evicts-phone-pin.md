# A move to another volume evicted a phone's pinned file

**Found by** the independent test of phones and the page.

**Symptom.** The album still listed the file, but the phone deleted its bytes while the owner was off.

**Cause.** The move changes the file ID, by which alone a plan knew its bytes.

**Fix.** Unneeded files with the size of a missing one stay until the device is reachable. One whose SHA-256 equals the device's digest gets the new ID.

**Still open.** A limited or read-only phone may not request digests, and the browser hashes only in memory, so files over 64 MiB are skipped. Those files, and any without a recorded digest, are missing until their owner returns, and the pin says so. Matching by size and mtime could serve wrong bytes. Granting digests to those phones was not tried.

**Cost.** Hashing those files on the phone, and a digest request for each missing file of such a size.

**Test.** `cases/phone/move_to_other_volume_evicts_phone_pin.py`, and the expected failure `move_to_other_volume_evicts_limited_phone_pin.py`.
