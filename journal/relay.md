# The relay

## Problem

Two devices that are both behind NAT cannot meet. The relay must be safe to run for strangers' households, and cheap.

## Data connections

| Option | Cost |
|---|---|
| Streams multiplexed on the control connection | No setup, but one loss stalls metadata and content together, and the relay decrypts and encrypts every byte |
| A TLS connection to the relay for each stream | One more round trip and a handshake of the relay for each, and the same cryptography |
| Plain TCP with a ticket from the relay | One more round trip, on the control connection |
| Plain TCP with a ticket that the caller signs (chosen) | The ticket travels in the clear, so it needs a replay window |

Only the last was built. A firewall that insists on TLS on port 443 would block it; none was tested.

## One link

If every device dialed every registered device that it cannot reach, a laptop would get 13 links. A device that is alone dials at once and those of a group take turns of 2 s,
so the first link usually ends the need. When two cross anyway, each end closes a relayed link that is outside the minimum spanning forest. That rule is safe when all apply it at once,
unlike "close if another path exists".

A second link as a standby was not needed: the second registration is the standby, and probes pass through it. With the uplink saturated, a read paused for 0.08 to 0.26 s when its relay was killed and 1.8 s when it was frozen.

## The test of a relay

A device calls itself, which exercises both kinds of connection. Waiting for that before using the relay cost about three round trips of each reconnection, so a relay is now used at once unless its last test failed. At 100 ms the first link came after 0.7 s instead of 1.2 s.
A test does not fail while any data connection receives bytes, because a saturated uplink loses the test's SYN.

## Measurements

`experiments/away/load_relay.py`, with the relay on two cores of a machine at a load average of 40 to 70.

| | hometree | Syncthing's relay 1.19.2 |
|---|---|---|
| Four streams, MB per CPU-second | 1,080 to 1,400 (8 rounds) | 2,320 to 2,430 (4 rounds) |
| An idle device, of 19,600 | 8.3 KB of heap, 16 KB resident | Not measured |
| A registration with its test | 4.9 ms of CPU | Not measured |

Netty's NIO transport copies each byte through user space. Its epoll transport can splice, but needs a native library for each platform and does not report the bytes for the rate limit as they pass; it was not tried.
Larger buffers would lower the number of streams that fit in memory.

At 4.9 ms, 100,000 devices need about four minutes on two cores. T20 allows 1.2 ms.

## Two attempts at T20

At a load of 40 to 130, so only figures of one row compare.

| Change | Before | After | Syncthing's relay |
|---|---|---|---|
| Both ends of a splice on one event loop, and a write limit above one buffer. MB per CPU-second, three alternating runs | 477–708 | 575–860 | 596–1,406 |
| The same with the loop chosen at random; three concurrent pairs | 492–754 | 662–1,399 | Not run |
| Bouncy Castle's Ed25519 and X25519. CPU per registration of 9,800, the same pairs | 8.3–9.8 ms | 6.6–7.2 ms | Not measured |

Moving the callee to the caller's loop put every stream on one core, because the two alternate between the loops. Putting Bouncy Castle's whole provider first made every handshake fail; three of its services alone work.

We had expected the curves to be most of a registration. After the change they are 15% of the Java samples, the rest of the JDK's TLS engine 45%, and Netty and the three TCP connections most of the remainder. In runs of this size the JIT compiler is included.
T20's 1.2 ms needs a cheaper handshake than the JDK's, and a test of the relay that opens no connections. Both targets remain missed: the throughput is about 80% of Syncthing's.

## The return of 100,000 devices

T20 leaves 1.2 ms of CPU time for a registration. A process here may open 20,000 files, so `load_relay.py` sends waves of 19,600 devices, which all connect at once and retry as devices do. **100,000 at once were never run.**
Unless a row says otherwise, the machine was at a load of 70 to 180, which inflates CPU times and starves the script's clients.

| Per registration, ms | Before | After | Limit |
|---|---|---|---|
| X25519 and Ed25519, in Java | 0.45 | 0.38 | The same without native code |
| The rest of TLS | 0.6 | 0.2 | About 0.05 |
| The test of the relay, with its two connections, and the accept | 0.65 | The accept, about 0.15 | The same |
| Presence, to 13 others | 0.2 | 0.14 | 6.5 writes on average |
| Garbage collection | 0.25 | 0.1 | |
| Compilation, once | 7.6 s | 6 s | |
| All of it, in a first wave; in a later one | 2.8 | 1.2 to 1.3; 0.95 | About 0.7 |

The rows come from async-profiler's samples, one run each. The changes were not measured separately beyond that.

On an idle virtual machine with 8 cores, with the relay on two, three runs of three waves gave:

| | hometree | Syncthing's relay 1.19.2 |
|---|---|---|
| The first wave; a later one | 9.8 to 13.0 s; 6.3 to 8.8 s. That extrapolates to 36 to 49 s for 100,000 | Not measured |
| Resident memory per device | 11.7 to 12.9 KB | Not measured |
| A stream's slowest ping meanwhile | 60 to 129 ms | |
| MB per CPU-second, 12 rounds | 1,020 to 1,672; median 1,318 | 1,143 to 1,778; median 1,470 |

The throughput remains missed, at 90%. About 80% of forwarding is the kernel's `read` and `write`, which both relays pay, so that is the limit without splicing; the rest is Netty, with a poll for each 64 KB.

- **Bouncy Castle's TLS replaces the JDK's** on the relay; the protocol is the same. At first a session took 12.5 KB of heap, against the JDK's 8.7. Keeping only the key of the certificate and releasing the output buffer left 9 KB, and passing whole records avoids the input buffer.
- **A renewal is not tested.** The first stalled call or read tests the relay anyway.
- **Handshakes wait, and the newest starts first.** They used to be refused above 1,024, after which a device sleeps for up to 20 s. Running all that arrive delayed a stream's ping by 1.0 to 3.9 s, and with the queue by 0.3 to 1.0 s.

### What failed

- **Limiting the running handshakes alone.** The script's overloaded clients held all slots for 10 s each, and 181 devices registered in 40 s. Four addresses could do that on purpose. A handshake now yields after 3 s.
- **G1 with a large heap limit** grew to 27 to 40 KB of resident memory per device. Memory is bounded only by the heap limit, so T20's figure holds at 12 KB of limit for each device.
- **The serial collector** took 10% less CPU time in a first wave, but paused for 0.4 to 1.5 s at about 100 MB of live data. That would be several seconds at 100,000 devices.
- **A symmetric ticket that survives the restart** would remove the curves, and take about 0.35 ms. The JDK's client resumes only with a key exchange, so it would be a protocol of our own. It was not built.

## A relay that passes probes and no streams

A read paused for 4.7 s, because the relay had passed its test just before the fault and the next test was 3 s away. The next now follows after 0.3 s, as long as a read waits and no stream receives anything.
