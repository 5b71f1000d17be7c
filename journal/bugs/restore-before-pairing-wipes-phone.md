# A restore made a phone delete its tree and pins

Found by the independent test of phones.

**Symptom.** After its device was restored from a backup that was older than the pairing, a phone deleted everything.

**Cause.** The device reported every page path that it did not know as revoked.

**Fix.** Each pairing records a digest of its page path, and `RevokedPages` reports only a recorded revocation. `lan revoke` also finds a pairing that a restore has lost. A revocation of 0.4.0 or earlier has no such record, so a device that has one still treats a page without a record as revoked: otherwise that phone would keep its data.

**Test.** `restore_before_pairing_wipes_phone.py` and `RevokedPagesTest`.
