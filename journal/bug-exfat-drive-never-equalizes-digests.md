# Hosts that share only an exFAT drive never reach one digest

**Found by** the independent test of the operator's tools.

**Symptom.** With two equal files on the drive, `tree_digest` differs between the hosts after every visit. The files keep their revisions and copy counts.

**Cause.** exFAT has no ctime, so each host withdraws the files' fingerprints, hashes them and records them again. The digest covers the IDs of those revisions.

**Open.** No fix was attempted. Without the withdrawal, a rewritten file would stay a confirmed copy. A digest without those IDs would no longer cover every current revision.

**Test.** `cases/sync/exfat_drive_never_equalizes_digests.py`, an expected failure.
