# A phone's pin was lost in a chain of renames

**Found by** the independent test of the clients.

**Symptom.** `day1` and `day2` were pinned, and became `day2` and `day3` between two syncs. The phone deleted the first one's files, pinned a new `day1` and said "Ready for your trip".

**Cause.** A pin forgot its entry if another pin had the new path, although that one was about to leave it.

**Fix.** All pins follow their renames, until none moves, before any is planned.

**Cost.** Each pin's path is resolved once more per plan.

**Test.** `PhonePinsIT.pinFollowsARenameToThePathThatAnotherPinLeaves`.
