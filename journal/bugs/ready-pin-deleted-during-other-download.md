# A ready pin lost its files during another download

Found by the independent test of phones and access.

**Symptom.** A tree sync during one pin's download deleted all files of the next pin.

**Cause.** That pin was planned on a replaced snapshot, and its failure counted as needing nothing.

**Fix.** All pins are planned first, under the snapshot's lock. Files are deleted only if every plan is complete, and an old version only together with storing its replacement.

**Cost.** The plans of all pins are in memory at once.

**Test.** `PhonePinsIT.failedPlanDeletesNoFile`.
