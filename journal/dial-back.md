# Reading from a device that accepts no connection

## Problem

Each content stream was dialed by the reader. An owner behind a firewall or NAT synced its records and was listed as `online`, but
no file opened (`cases/sync/owner_behind_firewall_is_unreadable.py`). If its new link replaced an old one, it still counted as
dialable, so a read waited for the 60 s of a busy disk (`owner_moves_behind_nat.py`).

## Options

| Option | For | Against |
|---|---|---|
| The owner dials each stream on request (chosen) | Streams stay separate from the link, so a lost content packet delays no metadata. The content protocol is unchanged | A new stream costs a TCP and a TLS handshake, and the request queues behind metadata |
| Streams multiplexed on one connection | No handshake per stream | Head-of-line blocking under loss, and flow control of its own |

**Neither was measured, and multiplexing was not built.** The choice rests on the smaller change. The comparison on lossy links through a
real NAT is still to be made. [Routes](routes.md#streams) has the cost of a new stream.

The direct dial is raced and not replaced, because on a home network half of all links are inbound although both directions work.

## Related fixes

- **MTU black hole.** The owner's small answer to an open won the race against the holders, and the holders' one deadline passed during
  the next stall. Now the answer of a device that stalled is deferred until the others have failed, and the holders' deadline restarts while
  the owner is still heard. Asking only the holders first was rejected on paper: nothing would ping the owner meanwhile, so it would count as silent.
- **A lost interface.** A transfer was refused as soon as the link closed, about 0.1 s before the next one was up. It now waits for the
  refusal timeout. The cost: a transfer from a killed owner fails after 1.8 s instead of at once.
- **A frozen owner** stayed `online` until its link timed out. A refusal now marks it until its next reply.
- **Host names.** Only the first IP address was dialed. The attempt that resolves a name now queues the others, so a slow lookup delays no other address.
- **Discovery.** JmDNS 3.6.6 survives a failed response. IPv6 responders run only on interfaces without IPv4, because each has its own threads and queries.
