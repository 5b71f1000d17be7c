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

## One policy that never blocks

A check of four devices under overlapping faults (partitions into a line, flapping links, 256 kbit/s, black holes, restores) still found about one refusal in 600 after 3 to 7 s, and reading the code had not found why.
A build that logged every poll of each late read did. With three readers on each device and twice the slow links, four runs of 200 s had 32 late refusals in 10,300 reads.

| Cause | Latest | Fix |
|---|---|---|
| **A full queue was taken for a black hole.** It drops large probes and passes small ones. Its delay should have excused that, but a reader that had just started took the queue for the path's round trip | 6.4 s | A full-sized probe is followed by as many bytes in three parts. A queue that drops the first cannot pass all of them, so no baseline is needed |
| **An owner was excluded after three failed streams, and still awaited** on a fourth that hung, although it had restarted meanwhile | 5.8 s | It is asked again. Failures end the wait once they have lasted 1.2 s |
| **In a black hole, small replies kept winning.** The owner and each holder opened the file, stalled, and were asked again, and each open moved the deadline | 3.6 s | A source wins only with a chunk, which its own thread awaits. The read's thread only decides. That deleted the deferred responses and three holder timeouts. One heartbeat a second is full-sized |
| **No black hole was sought under congestion,** or its verdict had expired | 4.7 s | Each direction is tested, and judged by every device that receives it. A verdict lasts 30 s |
| **A restored owner's refusal crossed a slow link** | 8.8 s | After 2.4 s the read waits for it to catch up |

`SearchPolicy` now holds every reason to wait, with no socket or system clock, and `SearchPolicySimulationTest` runs it through 50,000 sequences of faults.

### What failed

- **Judging the outbound trial by its replies.** The loss of one small reply made a trial inconclusive, or looked like a black hole: at 50% loss the simulation found both. The receiver now judges, and reports a count.
- **Trials one after the other** took 3.8 to 4.2 s from the start of a black hole behind a queue of 0.4 s. A suspicion now sends the remaining trials at once.
- **The request for a trial behind the reader's own.** That one filled the reader's queue, which then dropped the request.
- **Skipping trials after 4 KB from the device.** Handshakes and pings add up to that in a black hole. Only a read of a full segment counts.
- **Waiting 1.8 s for a lost route to return.** A relay that passes probes and no data is found by losing its route, so its refusal came after 3.4 s.
- **Refusing at the verdict.** A black hole at a forwarding member condemned an owner whose direct route worked. A late verdict now leaves 0.7 s for another route.
- **Not counting heartbeats as replies.** A busy owner was refused as one-way while its links were in backoff and a new stream worked.

### What the check still reports

The seed that had failed passed three runs of three, and the heavier load one of one. A seed fixes the faults and not their timing, and that seed had also passed once before the change.

It dates a refusal from the last fault of the reader or the owner, and from the first cut of a flapping link. So it also reports a read that had waited for a congested or busy owner, and was refused 1.6 to 2.0 s after
the only forwarding member was cut off, or after a later cut of the flapping link. P2 counts from those cuts. Only refusing every read that is slower than 3 s would satisfy that rule.

One real miss remains. With the reader and a forwarding member both saturated, a round trip takes over 1 s, and a black hole's verdict needs two: 4.6 s once in 10,500 reads.
