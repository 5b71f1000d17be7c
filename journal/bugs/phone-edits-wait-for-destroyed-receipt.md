# A phone's edits waited for a change that a restore had destroyed

Found by the independent test of phones.

**Symptom.** After one restore, no member that was behind ever took an edit of that phone again.

**Cause.** Every receipt of a released edit became a predecessor, also that of the destroyed application.

**Fix.** Only the receipts that two members held do, and accepting an older tree clears the predecessors.

**Test.** `edits_wait_for_lost_change_after_restore.py`.
