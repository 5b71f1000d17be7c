# Listings used up a household's streams at a relay

- **Found by** the run of [500 devices](../500-devices.md), in which the relays refused 1,207 streams.
- **Symptom.** In a household of about 30 with three laptops away, reads through a relay failed.
- **Cause.** A listing asked each owner about absent drives on a content stream, which was then kept for 110 s.
- **Fix.** The question and its answer travel on the links. At its limit, a relay closes a stream that has been idle for 35 s. See [overload](../overload.md).
- **Test.** `ContentReadTest.listingOpensNoStream`, `TransportTest.volumeReportCrossesAChainOfLinks`, `RegistryTest`.
