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

`experiments/away/compare_streams.py` models both with real TLS, through kernel NAT under BBR, with the same window. Four readers fetch 48 thumbnails from a cold start, and then large files while the link is pinged.
Three alternating runs on a busy machine; each cell has separate connections first, and multiplexing second.

| | 30 ms, 20 Mbit/s, 1% loss | 100 ms, 20 Mbit/s | 300 ms, 5 Mbit/s, 2% loss |
|---|---|---|---|
| First thumbnail, s | 0.16–0.18; 0.04 | 0.45–0.46; 0.12–0.13 | 1.30; 0.37–0.38 |
| All 48, s | 0.72–0.92; 0.55–0.67 | 1.93–1.95; 1.55 | 8.2–12.1; 6.0–7.5 |
| Large files, Mbit/s | 17.0–18.5; 16.2–18.3 | 18.2–18.3; 18.4–18.5 | 2.7–3.4; 2.7–3.1 |
| Median ping meanwhile, s | 0.05–0.06; 0.08–0.09 | 0.15–0.16; 0.16 | 0.30; 0.64–0.70 |
| Slowest ping, s | 0.08–0.35; 0.14–0.39 | 0.16; 0.20–0.21 | 0.83–0.93; 1.06–2.09 |

Multiplexing saves three round trips once in 110 s, and gains no throughput. Under loss it delays the median change by about a round trip, and its worst pause exceeds the 1.8 s after which a read is refused.
Content must never delay metadata, so streams stay separate. A listing opens the first stream in advance.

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
