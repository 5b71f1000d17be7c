# State transfer by stored chunks

A peer behind the trimmed log needs the records that have a leaf it has not seen.

| Option | Sender's work at 3M records | Resumption |
|---|---|---|
| Filter and encode records per request (the first plan) | 2.6–3.2 s of one core per new device, which is what writing a checkpoint measured | The sender tracks a cursor and two vectors |
| Send the stored checkpoint whole | None | Only on the same checkpoint |
| **Send a manifest; the receiver picks chunks** | None | The receiver's own logic, from any peer |

Each chunk's summary is the vector of what it mentions, so the first option's filter is applied per
chunk of 8,192 revisions in place of per record. Scattered changes touch every chunk, and the transfer
then costs the whole checkpoint, 10.9 bytes per file. That only happens to a device that is new,
restored, or more than 32 MiB of log behind, which is about the size of a 3M checkpoint anyway.

Resuming on another checkpoint adds a *stage*. It is allowed only when the new vector covers the old
one: otherwise staged leaves would lie outside the final vector and break the prefix property. The
receiver asks for such a checkpoint, and the sender writes one if it has to.

Start-up is the same merge into an empty index, so there is one code path for loading and for
transfer, and every restart tests it.

Cost: the merge ran on the apply thread, so local edits waited for it (about as long as a start).
[Recovery speed](recovery-speed.md) later added the per-record filter, per chunk, and moved a whole checkpoint's merge off that thread.
