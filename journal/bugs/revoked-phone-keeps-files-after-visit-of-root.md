# A revoked phone kept its files if it had ever opened the bare address

**Found by** the independent review of the phone's fixes.

**Symptom.** After one visit of `https://NAME:PORT/`, a revocation deleted nothing.

**Cause.** The page deletes its data once all of its known paths are revoked. The page at `/` records its path too, but belongs to no pairing and is never revoked.

**Fix.** Only the paths of pairings count.

**Cost.** None measured.

**Test.** `PhonePinsIT.revocationDeletesTheDataAfterAVisitOfTheBareAddress`.
