# A complete bundle did not end the refusal after a restore

- **Found by** the independent test of restores and routes.
- **Symptom.** A device that syncs only through a drive had every change again, and neither listed nor scanned.
- **Cause.** Only a ready peer ended the restriction.
- **Fix.** The tree is withheld only while changes are missing, and volumes are scanned once another member's bundle has ended the recovery. Phones still wait for a peer or `sync accept-stale`.
- **Test.** `cases/volumes/complete_bundle_does_not_end_refusal_after_restore.py` and `BundleExchangeTest.asksForACompleteBundleThroughTheDrive`.
