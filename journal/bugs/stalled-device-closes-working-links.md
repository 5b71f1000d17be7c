# A device without processor time closed links that worked

- **Found by** the run of [500 devices](../500-devices.md), which logged 4,028 such closes.
- **Symptom.** Links ended with "no reply after a wake or a change of network", and their new handshakes added to the overload. Reads failed after a stall of the reader.
- **Cause.** A late timer was taken for a wake, after which a link had 2 s and a relay 1.2 s to answer. Every timeout counted time in which the process could not read the answer.
- **Fix.** A stall is told from a suspend, and silence is measured on one clock that stops during a stall. See [overload](../overload.md).
- **Test.** `cases/limits/stalled_device_closes_working_link.py`, `SilenceClockTest`, `ReachabilityMonitorTest.stallIsNoWakeUnlessItOutlastsEveryLink`, and the two tests of a starved reader in `SearchPolicySimulationTest`.
