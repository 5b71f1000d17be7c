# Hosts that share only an exFAT drive never reach one digest

**Found by** the independent test of the operator's tools.

**Symptom.** With two equal files on the drive, `tree_digest` differs between the hosts after every visit. The files keep their revisions and copy counts.

**Cause.** exFAT has no ctime, so each host withdraws the files' fingerprints, hashes them and records them again. The digest covers the IDs of those revisions.

**Since [fixed](../copy-evidence.md#the-tree-digest).** Without the withdrawal, a rewritten file would stay a confirmed copy, so the last host always has revisions that the other lacks.
Covering fingerprints by key and value alone made the case pass. It was reverted, because `tree_digest` promises to cover the ID of every current revision.

**Test.** `cases/sync/exfat_drive_never_equalizes_digests.py`.
