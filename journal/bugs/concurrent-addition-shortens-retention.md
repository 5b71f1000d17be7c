# A concurrent `backup add` shortened a retention

**Found by** a search for [the page's mistake](page-back-up-shortens-retention.md) elsewhere.

**Symptom.** One device added a backup for 3,650 days, and another, which had not seen that, with the default. The backup kept 30 days.

**Cause.** The host read only the winning definition.

**Fix.** The longest retention of the concurrent definitions holds. See [the design](../backup-expiry.md).

**Test.** `BackupExpiryTest.concurrentAdditionsKeepTheLongerRetention`.
