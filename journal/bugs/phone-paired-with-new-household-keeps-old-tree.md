# A phone kept the tree of a former household

**Found by** the independent test of the page.

**Symptom.** After a new `init` at the same address and a new pairing, the phone showed the old files for good, with no banner.

**Cause.** Every sync sent the stored snapshot's session token, which the device rejected.

**Fix.** A rejected token deletes the snapshot, and a first sync follows.

**Cost.** None.

**Test.** `cases/phone/phone_paired_with_new_household_keeps_old_tree.py`.
