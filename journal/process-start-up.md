# What runs before the first page

**Problem.** A phone took 3.0 s from process start to its first page at 3 million files (T10: 2 s). Both of its cores are busy throughout, so the time is half of the CPU time of everything that runs meanwhile:
4.3 s in a start of 2.25 s. The [JIT thresholds](jit-thresholds.md) removed 1.3 s of that. The profile showed three more pieces of work that the page does not need.

| Work | CPU time, s | Now |
|---|---|---|
| Loading the scanner's baselines, and the attribute inheritor's pass over all rows | 0.45–0.55 | Delayed |
| Linking zstd's downcalls | 0.13–0.15 | Delayed; the first compressed batch links them if it comes sooner |
| Jetty starts the platform MBean server, to learn the size of a reference | 0.10 | A system property tells it |
| Jetty lists all locales for its MIME types | 0.06 | Left: avoiding it means changing the locale providers |
| Handshakes with 13 peers | 0.12 | Needed: they are how a device learns of a rollback |

We expected the handshakes to be the difference between households of 3 and of 14 devices. They are too cheap for that.

| When to start the scanner | Verdict |
|---|---|
| After the first listing | A device that nobody asks still needs a timeout, and the HTTP layer would have to signal the scanner |
| When the tree's maintenance is idle | That includes sorting, which takes seconds on a phone |
| **After 1 ms for each 3,000 rows, at most 1 s, on at most 4 cores** | Chosen. Small trees and larger machines do not wait |

A read or a rescan ends the delay. A portable drive is never delayed, because its bundle may reveal a rollback. The cost is that changes made while a phone was stopped appear up to 1 s later.

The delay and Jetty's property were not timed alone. With the thresholds and the scanner's delay, alternating starts took 1.63, 1.58 and 1.49 s against 2.28, 2.02 and 2.06.
What remains is about half compilation; the largest other parts are the link arrays (0.1–0.2 s) and the tree's pass over the rows (0.1 s).

The final options, in a slower period of the same machine and without peers: 1.97, 1.98, 1.96 and 1.65 s against the release's 2.36, 2.63, 2.93 and 2.54, with 3.0 s of CPU time against 4.9.
`bench t10 --enforce-phone-memory` on 14 devices and 6 cores gave the phone 1.95 and 1.56 s, and 1.53 and 1.60 s after a crash. With 3 devices while the machine was overloaded, it gave 1.7 to 3.8 s, and the laptop 1.7 to 3.0.

The delay has since been removed: see [cold-start.md](cold-start.md).
