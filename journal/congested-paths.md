# Why a stream is silent

## Problem

P2 wants an unreachable owner reported within 3 s and a reachable one to serve. TCP's silence decided both, and it has three causes that need three reactions.

| Cause | Right reaction | What happened |
|---|---|---|
| The owner is cut off | Refuse | Correct |
| A queue overflows, and the connections are in retransmission backoff | Wait | Each stream that was silent for 1.8 s was replaced. The handshakes and the abandoned chunks filled the link. When all connections paused together, the read was refused late |
| Only large packets are dropped | Try another route, or refuse | Small replies kept the read waiting for 60 s, or until a large frame blocked the link |

Twelve concurrent reads of 40 KB at 256 kbit/s (`cases/sync/congested_owner_serves_all_reads.py`) need 15 s of the link. Tuning the races did not help:

| Build | Failed reads | The slowest of a round |
|---|---|---|
| 0.3.0 | 0 of 48 | 45 to 54 s |
| Dial-back raced after 150 ms, and other routes after 400 ms | 24 of 48, from 3 s on | 38 to 69 s |
| A route that has carried a stream is not raced, and the cheapest keeps its rank 0.6 s longer | 13 of 72 | 42 to 70 s |
| No probes while a neighbor's bytes arrive | 3 of 36, all at the 60 s deadline | 62 to 73 s |
| Datagram probes | 0 of 120 | 20 to 23 s |

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | The same silence from a dead owner must be reported within 3 s |
| Counting arriving content as a reply | Built. 11 late refusals in 1,548 reads under mixed faults, against 8 in 1,803 without |
| One multiplexed connection | It saves the handshakes, but two consecutive losses behind a queue of 0.4 s still pause it for over 1.8 s |
| A TCP connect as a probe | The kernel answers for a frozen process |
| A deadline of 3 s for progress in bytes | It refuses a cold JVM's handshake on a busy machine, and a new stream at 300 ms with one loss |
| **UDP probes beside each direct link, forwarded along chains** | Chosen. They need no retransmission, their delay shows the queue, and their size shows a black hole |

A prompt reply does not count as a sign of life: a firewall may pass UDP and drop TCP. A reply counts only within 3 s of a delayed one, or on a path longer than 150 ms, when there is a reason for TCP's silence.
A black hole does not demote its route by itself, because a path with a clamped MSS may drop full-sized datagrams and carry TCP well. It only shortens the wait of a read that makes no progress.

## What failed

- **No hedging at all under congestion.** A request that had taken a dead direct route waited 10 s for its dial. Congestion now adds 3 s to the hedge delay.
- **Probing only the first route.** TCP's backoff demoted the direct route, and reads moved to a chain across the same congested uplink. The direct route is probed too, and a datagram's reply restores its rank.
- **Five probes a second.** With about 30 connections behind a 13 KB queue, a reader heard none for 1.8 s. Once four are unanswered, they follow every 25 ms.
- **The link's own round trip as the baseline.** A link that opened during congestion took the queue for its path. The baseline now carries over between the same two hosts.
- **A second search for holders.** A holder that opened the file after 2.2 s and stalled started another search, and the refusal came at 3.5 s.

## A link that outlives its registration

`cases/away/home_address_changes.py` failed on loaded machines: a file was listed, and its owner had no route.

- **A wrong guess.** After a failed test, a new registration answers calls before it is used, so a link can precede its route. That is possible, and the first bytes of a call now count as a passed test, but the case failed again.
- **The cause.** If the NAS sends on its link first, it gets a reset and dials a new link with the old registration, whose control connection is dead too. The read's first probe ended that connection, and the link with it.
  A call now pings the control connection, and a lost registration is renewed at once. `home_address_changes_before_edit.py` forces that order, in which 4 of 8 reads had failed.

## A restored owner

A read from an owner that had just been restored was once refused after 11 s. Five restores under 4,639 reads did not repeat it: the slowest refusal took 1.85 s. One late path was found by reading: an owner that did not know the reader
held each stream's hello for 3 s, waiting for its member record, and only then said that it was behind. A stream now waits 0.3 s. Whether that was the cause is unknown.

## The remaining late refusals

With the probes, about one read in 600 of a check under overlapping faults was still refused after 3 to 7 s. [The refusal deadline](refusal-deadline.md#one-policy-that-never-blocks) has the causes.
