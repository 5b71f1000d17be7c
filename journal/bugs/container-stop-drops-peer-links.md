# Stopping a container closed all links

**Found by** the independent test of networks, clocks and power.

**Symptom.** While veth interfaces came and went, links closed and 10% of reads failed.

**Cause.** One vanished interface ended the loop over all of them, and a missing address counted as lost. So did an address that the limit of 8 pushed out.

**Fix.** A failure omits only its interface, and a link closes only if its address is no longer assigned.

**Cost.** None measured.

**Test.** `cases/sync/container_stop_drops_peer_links.py`.
