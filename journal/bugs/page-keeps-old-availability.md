# The preview and Copies did not follow a device

**Found by** the independent test of the web page.

**Symptom.** "Needs nas" stayed after a frozen owner continued, and "On nas" stayed in Copies after it stopped.

**Cause.** The preview retried only when a connection changed, and a short freeze changes none. Copies reloaded only when their number changed.

**Fix.** A preview that needs its owner probes it after each status poll. Copies reload with the details.

**Cost.** Two small requests every 1.5 s while such a preview is open.

**Test.** `ConcurrentChangesIT.thePreviewOpensWhenAFrozenOwnerContinues`, `ConcurrentChangesIT.theCopiesFollowTheirDevice`.
