# A phone kept running the page of an earlier release

**Found by** the independent review of the phone's fixes.

**Symptom.** After an upgrade of the device, Chromium still ran the old page after reloads and restarts of the browser. It requested the new service worker only after a navigation to another site.

**Cause.** The page relied on the browser's own check. Chromium probably postpones that until the network is idle, which the event stream prevents.

**Fix.** The page requests the check at each connection. The page of 0.2.0 cannot be changed, and must be left once while the device is reachable.

**Cost.** The service worker's scripts are requested at each connection.

**Test.** `PhoneTreeIT.pageChecksForANewReleaseWhenItReconnects`.
