# Hosts that share only an exFAT drive never reach one digest

**Found by** the independent test of the operator's tools.

**Symptom.** With two equal files on the drive, `tree_digest` differs between the hosts after every visit. The files keep their revisions and copy counts.

**Cause.** exFAT has no ctime, so each host withdraws the files' fingerprints, hashes them and records them again. The digest covers the IDs of those revisions.

**Fix.** The withdrawal must stay, or a rewritten file would remain a confirmed copy. No client sees a fingerprint's revision ID, so `tree_digest` covers its key and value instead, through a second sum in the index.
Peers, `verify` and the simulator still compare the sum over all revision IDs, and the protocol is unchanged.

**Cost.** The apply thread decodes and hashes each fingerprint once more. Not measured.

**Test.** `cases/sync/exfat_drive_never_equalizes_digests.py`.
