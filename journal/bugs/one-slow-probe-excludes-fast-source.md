# One slow or lost probe kept a state transfer on a very slow source

**Found by** the review of the probes of transfer sources, which had introduced it.

**Symptom.** A peer's link was slow for a moment, or it reconnected, while it was probed. The transfer then stayed on a source of 5 KB/s, although that peer had 20 Mbit/s. That was on the simulated network; one attempt with real processes did not show it.

**Cause.** `SourceProbes` measured each device once per transfer.

**Fix.** While no candidate has passed, the one that was probed longest ago is probed again every 30 s.

**Cost.** 32 KiB per 30 s behind the receiver's own slow link.

**Test.** `StateTransferTest.candidateIsProbedAgainAfterASlowOrLostProbe`.
