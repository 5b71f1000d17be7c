# Refusing an unreachable owner within 3 s

One refusal of 2,281 took 3.38 s, and oversubscribed machines exceeded 3 s. The causes differ.

- **Little slack.** 1.6 s of silence and a search for a holder until 2.3 s left 0.7 s.
- **A busy owner.** An owner sends heartbeats while it waits for its scanner to verify the file, which on a rejoining phone queues behind
  a crawl and the commits of its catch-up. The slow refusal fits 1.8 s of that, a partition, and the full 1.6 s again; the run kept no trace that proves it.
  A transfer that stalled after heartbeats got a further 0.7 s.

| Option | Verdict |
|---|---|
| Refuse an owner that is busy for over 2 s | It fails reads that would succeed, and a scanner that waits for a disk to spin up looks the same |
| Search for holders while the owner is still silent | A holder found early can be cut off before it is used, and then costs a second timeout: 3.2 s |
| **Shorter timeouts, and the owner takes part in the search** | Chosen |

| | Before | Now |
|---|---|---|
| Silent owner, refused at | 2.3 s | 1.8 s |
| Silence after heartbeats | 1.6 s, or 2.3 s during a transfer | 0.9 s |
| Stall that a read from the owner survives | 1.6 s | Up to 1.8 s, through a new stream |

An owner that is busy for over 2.1 s and then cut off is still refused later than 3 s after the request began. It was reachable until
then, so P2 holds, but the checker counts from the start and would report it. Its rule is unchanged.

The timeouts per stream were later replaced by [the device's silence](saturated-links.md).
