# Discovery went on after `sync pause`

**Found by** an independent test of 0.2.0.

**Symptom.** A device sent multicast DNS packets more than 1 s after the pause had returned.

**Cause.** JmDNS keeps sending while it closes.

**Fix.** A responder whose address is no longer in use sends nothing.

**Cost.** It sends no goodbye either. hometree ignores those, and each new responder has a new name.

**Test.** `cases/sync/discovery_continues_after_pause.py`.
