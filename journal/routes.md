# Routes below TLS

## Problem

A read needed a link between the reader and the owner. With one forwarded port, a laptop listed the desktop's files and could not open them, although the
NAS was connected to both. A read also stayed on Wi-Fi after a cable appeared, and an idle laptop that was away kept dialing every member.

## Knowing the routes

| Option | Why not, or why |
|---|---|
| A link to every member, tunnelled where need be | No change in content, but 13 links, their pings and up to 13 copies of a backlog cross the home's uplink |
| Path vectors | When a device dies in a full mesh, its neighbors explore ever longer stale paths through each other, and it stays `online` meanwhile |
| Flooded link states | Needs sequence numbers that survive restarts and restores, and n² messages for each change in a mesh |
| Link states believed from the closest neighbor (SPTA; chosen) | No sequence numbers. A neighbor is sent only what it cannot hear itself, which in a mesh is one list. A pair sends nothing |

These were compared on paper. `RouterSimulationTest` checks the chosen one against the true graph under 200 seeds.
A link counts only if its far end does not contradict it. Otherwise, for the 33 s in which the desktop still believes in a laptop that has left, the NAS would
see a cycle and close the laptop's only real link.

Liveness without a link comes from probes that members forward. They are not authenticated end to end; a member that forges them could drop the stream anyway.

## Streams

Each stream stays a connection of its own; [dial-back](dial-back.md) compares that with multiplexing. A new stream costs about four round trips on any route
(0.45 to 0.75 s at 100 ms, 1.3 to 2.4 s at 300 ms with 2% loss), and a reused one costs one. Listing a directory opens one in advance, for the owner's report of its volumes.

## What failed

- **Probes showed life where no content could pass.** A relay that passed only control messages delayed a refusal to 10.5 s, and an MTU black hole failed a read
  after 60 s although a member could have forwarded it. A waiting reader now tests its relay, and a stream that stalls without one chunk demotes its route.
- **A holder that opened a file and sent nothing** got a new deadline, twice: a frozen owner was reported after 5.4 s. Limiting the holder's silence alone gave 3.4 s,
  because it was tried once more. Now 2.3 s.
- **The read window collapsed under loss.** It shrinks when responses are late, and a retransmission makes them late. At 300 ms, 2% loss and 5 Mbit/s under BBR,
  3 MiB took 128 to 136 s on every route, where TCP took 7.4 s. It also grew by only 40 ms per round trip. A wider target (two round trips of queue) was rejected on paper: it delays metadata on clean links.
  Probes on the link now tell loss from a queue, and the window starts by doubling. Both together: 6 MiB in 14 to 31 s (TCP 12.4 to 13.4 s); at 100 ms without loss, 80 to 94% of TCP became 91 to 97%.
  They were not measured separately. Growing at the full rate on the probes' word alone queued 107 ms in the simulated link, because probes lag.
- **Probing and racing every route of a silent owner** added load exactly when its link was congested. A silent route is now probed once a second and not raced.
- **Advertisements were always throttled to one per 100 ms**, so a new link's changes could arrive before its routes, and a file that was just listed was refused. One that adds a device is now sent at once.
- **Idle traffic** was 0.91 MB an hour at first: ICMP errors for UDP probes 0.36, the probes 0.20, discovery 0.19, the link and two relays 0.12. Searching as one of a group of six while away leaves 0.27.

## Large reads under loss

At 300 ms, 2% loss and 5 Mbit/s, a round trip has about three losses, so each response waits for a retransmission and the window must cover two to three round trips. Once a queue had ended its slow start, it grew by 3% per round trip.
It now grows by half when a response is late by over half a round trip and the probes show no queue. 6 MiB through a relay, old and new side by side on a busy machine, with TCP at 12.3 to 15.2 s:

| Before | After |
|---|---|
| 16.9, 18.2, 22.4, 23.0, 27.6, 32.7 s | 14.2, 14.2, 15.1, 15.1, 15.8, 16.1 s |

That is 80 to 88% of TCP in five runs, against T12's 90%. The rest is the open, one round trip, and a slow start that begins at 32 KiB and doubles once per delayed response. The first attempt is under [What failed](#what-failed).

## A backlog from away

T19 allows TCP + 1 s + four round trips. At 100 ms that is 2.15 s, and a relayed backlog takes 1.8 to 2.0 s. At 300 ms with loss it is 4.4 to 5.1 s, against 4.9 to 5.3 s, a miss of up to 0.7 s.
The link takes 2.0 to 2.1 s of that: three round trips to register (TCP, TLS, the token) and three to call (TCP, TLS, the hellos). TCP's own copy pays one.

The limit is TCP's copy and five round trips more: four of the link's five, and the first request. T19 allows 7.3 at 300 ms, which leaves 0.7 s, and one lost packet of a handshake costs about 1 s. At 2% loss, about one setup in four loses one.
Two attempts, with 100,000 files (190 KB) through a relay, on a machine at a load of 70 to 210:

| | The link, s | The rest, s | Total, s | TCP, s | Within T19 |
|---|---|---|---|---|---|
| Before, 3 runs | 2.0 to 3.4 | 2.7 to 3.4 | 4.8 to 6.1 | 2.0 to 2.2 | 0 |
| A device without a link opens the call's connection while it registers, 5 runs | 1.7 to 2.2 | 2.5 to 3.8 | 4.3 to 5.9 | 2.0 to 2.3 | 1 |
| That, and a first window of 256 KB above 80 ms, 5 runs | 1.8 to 3.2 | 1.7 to 2.7 | 3.8 to 5.6 | 1.8 to 3.0 | 2 |
| Syncthing 1.30 through its relay, with 1.5 MB, 2 runs | 2.6 to 3.8 | | 30 to 33 | 4.5 to 4.7 | |

The larger window leaves the slow start to TCP. It is `experiments/away/long_path_window.patch`, and not in the product: its timing made a fixed seed of the simulator fail, through a bug in the edits of phones that was fixed too late to test the two together.
What remains is TCP's recovery from losses in sequential handshakes. Fewer of them need data in the first flight, which the JDK's TLS lacks.

## Threads

A link had a reader and a writer, and a served stream a second thread for its heartbeats. The writer now exists only while frames are queued, and a timer sends the heartbeats. An idle device with three links and two processors went from 51 to 48 threads.
Each further link costs one. About 20 belong to the JVM.

An idle device still used 1.4% of a core two minutes after its start, without an AOT cache and at a load of 60 to 90, against T11's 0.2%: 0.5 in the jobs that run every 2 s, 0.5 in compiling them, and 0.2 in the timer.
In a CPU profile, 28% of the jobs' samples were a volume's probe, and 15% a status that the LAN listener built to read one flag, which is gone. 0.2% allows about 500 wake-ups a minute on that machine, and there are 2,400, so it needs events in place of the polls.

## A link that suddenly collapses

See [congested paths](congested-paths.md).

## The faster interface

Round trips do not tell a cable from Wi-Fi, and a remote interface's nominal speed is unknown, so the addresses are measured. Measuring at each link would cost every pair of a
dual-stack household; measuring only after 1 MiB of a read costs nothing when idle. The current address's sample is credited with the read's bytes too, or an idle slower path would win.

## Deprecated IPv6 addresses

Java does not expose the flag, and reading it from the kernel would work on one system only. Connecting a UDP socket makes any system choose its source address, avoiding deprecated ones, and sends nothing.
