# A mistyped fingerprint was trusted for good

**Found by** the independent test of the operator's tools. `recovery-key confirm FINGERPRINT` with one wrong digit succeeded, although the right key had been announced. The device then refused the right fingerprint, with and without `--replace`, and `device retire --recovery-key`.

**Cause.** `RecoveryService.confirmKey` trusts any 32 digits, and every way to change a trusted key needs that key's file.

**Fix.** A fingerprint that has signed no known statement can be replaced by typing another. **Test.** `cases/access/mistyped_fingerprint_is_trusted_for_good.py`.
