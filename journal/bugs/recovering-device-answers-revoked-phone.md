# A recovering device answers a phone that may be revoked

- **Found by** the independent review of the access fixes, as an untested lead.
- **Symptom.** While a device was recovering, any token in its `lan.json` could read the household's devices, addresses and volumes, and follow its events.
- **Cause.** Routes without a session check also skipped the wait for recovery. A request that did wait kept the grant that it had before.
- **Fix.** `Dispatcher` makes a paired client wait on every route and then authorizes it again. Exempt are a status without household details, which the page's "Catching up" needs, and the bundle import.
- **Cost.** A second credential check per request of a paired client.
- **Test.** `RestoredAccessTest.pairedClientCannotWaiveRecovery`. No test times a revocation into the wait.
