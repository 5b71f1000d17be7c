# A ready pin serves the old bytes of an unconfirmed renamed file

**Found by** the review of [the fix for edited and renamed files](pin-keeps-bytes-of-edited-and-renamed-file.md).

**Symptom.** A pinned file without a digest is edited with its size and mtime kept, and renamed before the next scan. The rename reaches the pinning device while the owner is off, for example in a bundle.
The pin stays ready, and a read of the new name returns the old bytes.

**Cause.** The rename explains the new ctime, so the file keeps its content version until it is opened on its owner. The pinning device cannot tell this from a plain rename.

**First fix.** Only partial: the pin [confirms the file when the owner returns](pin-counts-absent-owner-as-confirmation.md).
Refusing unconfirmed bytes would also make a pinned file unreadable offline after a plain rename.

**Failed attempt.** The owner hashed each file that a rename leaves unverified, which gives it a new content version. The case passed.
After a plain rename, however, a read without the owner returned 503 instead of the correct bytes, both for a pinned and for a cached file. The owner would also read every renamed file in full.

**Fix.** The pinning device asks the owner to hash each pinned file, also those of older pins. The owner does so after all other comparisons, and commits a second's digests together, so a pin is ready no later.
With a digest, the owner verifies a renamed file by itself, and a plain rename keeps its content version. It costs a second read of each pinned file and 32 bytes on every device.

**No fix can exist** if the owner is switched off before it has read the renamed file. A plain rename and an edit with a rename then leave the same observations on every device, and the pin must be readable after the first.

**Second fix.** That left an interval: a pin was ready before the owner had hashed its files. Making readiness wait for the background job was rejected, because that job pauses during scans and follows all comparisons.
The owner now hashes up to 256 files or 64 MB for one request and commits them together, and only then are they fetched, from its page cache. A larger file is read twice before it arrives.
A file that was pinned without its owner, or by 0.3.0, has no digest until the owner is connected, so the proof above covers it.

**Test.** `cases/pins/ready_pin_serves_unconfirmed_renamed_file.py`, which stops the owner as soon as the pin is ready, and `HiddenWriteTest.ownerHasRecordedTheDigestOfEachFileOfAReadyPin`.
