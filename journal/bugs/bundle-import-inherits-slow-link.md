# A bundle import proceeded at the rate of its exporter's slow link

**Found by.** The independent test of the store.

**Symptom.** During a state transfer at 128 kbit/s, importing that peer's bundle of 2.5 MB had not ended after 60 s.

**Cause.** An import poses as a session of the exporter, and `TransferSources` kept rates and refusals by device.

**Fix.** They are kept by device and kind of link, and a bundle needs neither a trial nor a probe.

**Test.** `StateTransferTest.bundleReplacesTheSlowLinkOfItsExporter`.
