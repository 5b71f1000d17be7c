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
