# `whereis --verify` did not read backups

**Found by.** The independent test of disks and copies.

**Symptom.** The only other copy was an overwritten backup. The command reported two devices and exited with 0.

**Cause.** It hashed `entries` and `uncompared_entries`, and not `backups`. So did the page's "Verify".

**Fix.** Both hash the original too, and then have each host hash its backup, which must have the same SHA-256. A damaged one is withdrawn and fetched again.

**Test.** `whereis_verify_trusts_damaged_backup.py`.
