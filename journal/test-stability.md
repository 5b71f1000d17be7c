# Intermittent test failures

## Problem

One run of the suite failed in `PinTest` on code that had passed before. A suite that runs once per change must fail
only for a defect, so every intermittent failure needed a cause.

## Method

Test classes ran in loops on 8-core and 2-core machines, each class in a new JVM:

- 2 to 24 JVMs at once, some with `-XX:ActiveProcessorCount=32`;
- with a disk capped at 400 or 2,000 operations a second;
- with busy loops, while a random quarter of all threads had nice level 14, drawn again every 0.4 s;
- and the whole suite, idle and under load.

Overload alone and random priorities each found failures that the idle runs never showed. The checker's test failed
most on slow machines, because there its seeded faults overlap differently.

## Failures

| Test | Frequency | Cause | Fault in | Fix |
|---|---|---|---|---|
| `PinTest`, a file that changed unnoticed | 2 full runs; always with a 300 ms delay in the owner | It counted accepted streams as requests, but the availability poll opens one too. The only exchange of metadata then came before the owner's new revision. | test | Count the owner's opens. |
| `WebDavTest`, an oversized body | 2 of about 150 | Jetty closes a connection whose request body is unread. The next request failed, or the client got a broken pipe in place of the 413. | product | `Dispatcher` discards the body before it completes the exchange. |
| `HouseholdApiTest`, availability after a pause | 6 of about 120 | A pause closed the sockets, but peers counted as connected until their threads had noticed. | product | The pause disconnects them before it returns. |
| `CheckerIT`, P1 and P4 | 4 of 14 | Every device that knew of a new member was restored to an earlier backup, and a restored device waited for changes that no longer existed. | product | Admission chains in the handshake, and an end to that wait. |
| `CheckerIT` and `BundleIT`, address in use | 2 of about 65 | The harness's peer ports overlapped an ephemeral range that starts at 16,384. | harness | Ports from 10,000 to 15,999. |
| `CheckerIT`, 401 | 1 of about 100 | Requests to a stopped device reached the next owner of its API port. | harness | Send nothing while the process is down. |
| `CheckerIT`, 404 | 1 of about 100 | A rename arrived during the walk of the final tree. | checker | Such a walk yields no state; the 60 s deadline still applies. |
| `BundleExchangeTest`, a complete bundle | 1 of about 65 | A periodic export left a bundle that the restored device could import. | test | Make one more change, which forces an export. |
| `LanTest`, a restart | 12 of 3,800 | Another listener drew the port of the stopped LAN listener: the device's new API listener, or one in a parallel JVM. | test | Restart on the same API port. |
| `CheckerIT`, address in use at the first start | 1 of about 300 | Two parallel JVMs chose the same peer port. | harness | Reserve it by holding the UDP port of that number. |
| `OfflineContentIT`, `pin --wait` exits with 3 | 1 of about 65; 7 of 10 in a test written for it | A report listed the missing files, the last download ended, and the report then counted an empty queue. | product | Count the queue first. |
| `ScrollingIT`, a lost scroll step | 1 of about 85 | The timer that realigns the scroll bar can fire between a scroll and its event, and undoes the scroll. Found by reading, and not reproduced. | product | Skip that realignment. |
| `WatcherTest` and `MoveNotificationTest` | 1 each | Their walk of the disk met the marker's temporary file as it was renamed. | test | Do not enter `.hometree`. |
| `GuardTest`, the request after a 414 | 1 full run; always in a test written for it | Jetty closes the connection after a request line that is too long, but sends no `Connection: close`, because it has not parsed the HTTP version. The client reused the connection for a `POST`, which it does not retry. | product | Send that header with every error that Jetty reports. |
| `CheckerIT`, a refusal after 3.5 s | 1 of about 80 with a capped disk | Five parallel JVMs blocked the file system for 4.2 s, the harness's own writes included. The device kept listing, but the read waited, presumably for its cache file. | machine | None. `CheckerIT` now runs before `MainJobIT`, which writes the most. |

The first fix for the unread body was wrong: `Connection: close` stopped the reuse of the connection, but not the broken
pipe of a client that was still sending.

A browser test that once took 35 s did not recur: in 268 browser tests, 4 at a time, none took twice its mean.

## Duration

On 2 cores, the optimizing JIT compiler of Maven and javac competes with the compilation and finishes too late to help.
With `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC` (the builds alternated; the four test runs had 2 cores each of one machine):

| Step | Before | After |
|---|---|---|
| The launcher's build | 48 s, 53 s | 30 s, 46 s |
| Compilation with Error Prone | 101 s, 86 s | 62 s, 44 s |
| `MainJobIT`, with the options in the test's own JVM only | 128 s, 150 s | 115 s, 123 s |

The other integration tests did not change. The whole suite then took 661 s on one 2-core machine and 920 s on a slower
one, so with at most 2 cores `scripts/test` also starts the devices without the optimizing compiler: 560 s on the first
machine (one run each). Larger machines test the shipped options, in 500 to 580 s on 8 cores.

Overlapping steps then gave more margin. Each figure is one run of the whole suite on 2 cores, on one of two similar machines:

| Change | Time |
|---|---|
| Before | 631 s |
| The launcher builds while Maven compiles with Error Prone, and the script linters run during the first downloads | 559 s, 580 s |
| The unit tests also run in two JVMs, with 50 more tests | 582 s, 521 s |
| Those JVMs also run without the optimizing compiler | 493 s, 501 s; with later tests and AOT training, 520 to 537 s |

The second JVM gained less than we expected, because on 2 cores the optimizing compiler then competes with the other JVM's tests:
`mvn test` took 191 s with it and 155 s without (run at the same time, on 2 cores each).

Two Maven 3.8 processes must not download one file, so a first, short Maven run fetches what the launcher's build needs.
A parallel JVM could take the ephemeral port of a listener that a test restarts. That needs a bind in the few milliseconds
between the stop and the start, and the same one of about 28,000 ports.

Integration tests still run one at a time: they check deadlines, and their devices already occupy both cores.
