# A recovery ended before the bundle that started it was imported

**Found by.** The review of the fixes for bundles.

**How it showed.** Once a peer had supplied the base, a restored device answered 404 for a folder that only its own bundle held.

**Cause.** The recovery's target was the bundle's base, although the bundle proved that the device had held more.

**Fix.** The target is the vector of an own bundle, or the device's confirmation in another's. A recovering device retries the bundle whenever its vector has changed.

**Cost.** If that bundle is lost, the recovery lasts until every member is connected, or `sync accept-stale`.

**Test.** `BundleExchangeTest.recoveryAwaitsTheEditsOfARefusedOwnBundle`.
