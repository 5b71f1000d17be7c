# `whereis` confirmed a copy that was overwritten through a hard link

**Found by.** The independent test of disks and copies.

**Symptom.** A copy was rewritten through a link outside its volume. Its owner was connected, and `whereis` still called it confirmed.

**Cause.** No notification reports that write, and the report used only records.

**Fix.** `whereis` has each reachable owner compare the status of its copies with their records, and each reachable host check its backup. It answers once the resulting records have arrived, and fails if they do not.

**Cost.** A round trip per copy, in parallel between volumes, and a sleeping disk spins up. `copies:1` and `duplicates` still use records: [no device can observe that write](../copy-evidence.md#writes-through-hard-links) without asking for the very file.

**Test.** `write_through_hard_link_leaves_confirmed_copy.py`, `write_through_unindexed_link_keeps_copy.py`, `BackupTest.whereisNamesNoBackupThatWasDeletedFromItsDisk`.
