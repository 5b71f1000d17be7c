# Forwarding a backlog before it is applied

**Problem.** A relay served only what it had applied. [Measured](where-the-time-goes.md), a cold computer needed 2.5 s for a backlog that the laptop's link delivers in 0.2 s, so the small devices had their last byte
after 2.7 to 3.5 s where their own link needs 1.3. Meanwhile they asked the laptop, which uploaded 2 to 4 copies.

| Option | Outcome |
|---|---|
| Announce a batch once it is stored, before it is applied | Not built. An announcement is a confirmation, on which trimming and the detection of rollbacks rely, and a stripped batch cannot be stored before it is restored |
| Let the origin serve everyone | Only a fast uplink can |
| **An `Offer` of the batches in the receive queue** | Chosen |

[An earlier attempt](reconnection-cpu.md) stopped at "a stripped batch can be restored only from an applied index". It need not be restored: the relay passes it on as it came, and the last receiver restores it from its own index.

- An offer adds a source, never a change. A device downloads only what some peer's vector names, so rollbacks, recovery and the choice of a state transfer see what they saw before.
- A relay that has lost the batch answers `BUSY`, which withdraws the offer. A receiver that has lacked a base ignores offers for that stream, since it needs full batches.
- A device that is behind three other relays offers nothing, so small devices do not offer to each other.

Two limits had tied the download to the apply thread:

| | Before | Now |
|---|---|---|
| The queue of one stream | 4 commits, a seventh of the backlog | Its share of the heap: 5 to 8 MB |
| The window's allowance for a response's wait | Decayed with each response, so it covered about half a commit and the link idled for the other half | Decays once for all responses that waited together |

**Result.** The small devices' last byte arrives after 1.8 s instead of 2.3, and the laptop uploads 1.2 copies instead of 3.2 ([measurements](where-the-time-goes.md#what-each-change-gained)). A state transfer is still not forwarded.
