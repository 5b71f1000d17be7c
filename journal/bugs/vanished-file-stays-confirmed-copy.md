# A file that vanished from a pool stayed a confirmed copy

**Found by.** The independent test of disks and copies.

**Symptom.** A copy was deleted on the server of a mount. The rescan reported it as vanished and kept it listed, and `whereis` still counted it.

**Cause.** The doubt that keeps the record also kept its fingerprint.

**Fix.** The vanished file, or each file below a vanished directory, becomes unverified. If it returns, it is hashed again and keeps its content version. What another disk at the volume's path lacks stays a copy, since the recorded disk is merely absent.

**Test.** `vanished_file_stays_confirmed_copy.py`.
