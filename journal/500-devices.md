# 500 devices

**Problem.** The largest run had 320 processes in households that shared nothing. On 32 cores and 128 GiB, `demo --households 36` cut itself to 396 devices, some of which could not create threads, and hung.
Relays are now shared, so T15 asks for 500 processes on three of them. [A fleet of households](../docs/fleet.md) describes the resulting command.

## Fitting one machine

The limits were 32,768 process IDs, 1,024 inotify instances and 128 fanotify groups, all shared with other work, and 65 GB.

| Resource, per device | Before | In the fleet | How |
|---|---|---|---|
| Threads | 66 idle, 70 to 110 under load | 35 idle | [Virtual threads and shorter idle times](idle-device.md#threads-under-load) in the product; the compact JVM |
| Anonymous memory | 190 MB | 115 MB | The AOT cache is no longer relocated; the compact JVM |
| Threads of the harness | 7: a `HttpClient` and five clients | 1, the JDK's process reaper | One `HttpClient`, and virtual threads |
| inotify instances; fanotify groups | 2; 1 | At most 768 in all; none | Limits of the run's own user namespace. In the first run 144 volumes were only rescanned |

The compact JVM, for a lone device 8 s after its start with two processors, one run each at a load of 100:

| Options | Threads | Anonymous memory, MB | CPU-seconds |
|---|---|---|---|
| Default | 38 | 91 | 1.81 |
| `-Xms32m` | 38 | 83 | 1.96 |
| Also the serial collector | 32 | 80 | 1.64 |
| Also `TieredStopAtLevel=1` | 31 | 82 | 1.44 |

The quiet household and the devices that move large files keep the default collector and compilers, because AES-GCM needs the optimizing one.

| Choice | Instead of | Why |
|---|---|---|
| The existing checker, slowed by a factor | A new workload and oracle | Planted faults have shown that its verdicts can fail |
| Only laptops that are away get a network namespace | One for each device | The kernel's neighbour table holds 1,024 entries for all namespaces, and the fleet would need about 8,000 |
| A firewall around such a laptop | `--advertise` with a closed port, as in the demo | The laptop could still dial the others |
| Enrolment and `relay invite` inside the harness | A command for each | In the first run, 195 JVMs for invitations took a minute on the relays' three cores |
| Cores of their own for the relays and the quiet household | Sharing all | Real households share relays and no processors |

With a relay that puts all tokens into one household (`experiments/planted-faults/run.py relay-mixes-households`), a fleet of 8 fails with "sees 7 other devices at a relay, but only 4 have its token".

At a load of 160 and of 220, that small fleet failed P2 on a device's first WebDAV listing, which took 3.3 to 3.6 s; most later ones took under 0.3 s. The AOT training makes no WebDAV request.

## Run 1: too many threads

500 devices started in 308 s with 17,021 threads and 57 GB. The first seconds of load passed the 20,000 threads that the run was allowed, and it was stopped. That led to fewer threads in the JDK's common pool, and to four browsers instead of six.
The harness then hung at its exit, in Selenium, and after run 2 in `Process.onExit`: process IDs wrap within minutes here, and for an ended process it waits for the next owner of the ID.

## Run 2: a starved machine

`check fleet --rounds 8`: 66 households (32, 32, 29, 28, 27, 26, 24, 23, 23, 20, 18, 12, 10 and 53 smaller ones), 53 laptops away and 4 browsers. Other work left it about 13 of 32 virtual cores.
The load average reached 1,400, and some task waited for the disk during 87% of the time. It peaked at 21,400 threads and 77 GB.

| Phase, in seconds | Half | 90% | Last | CPU-seconds of the devices | Least time on 13 cores |
|---|---|---|---|---|---|
| Start, until a device's household has converged | 109 | 251 | 256 | 2,936 | 226 |
| An edit from away after the relay's kill, 35 households | 12.8 | 21.8 | 29.6 | | |
| The return of 352 devices: the fault has ended | 6.1 | 11.4 | 68.5 | | |
| ... a first new change is listed | 11.8 | 26.9 | 69.9 | | |
| ... all changes are listed; 84 devices were given up after 60 s | 37.4 | over 60 | over 85 | 761 | 59 |
| Equal digests after the load, by household | 1.9 | 7.3 | 11.6 | | |
| Reading every tree, by household | 91 | 111 | 111 | 1,503 | 116 |

**Where the time went.** The first 90% of the devices spent 16,217 s in the return: 592 s computing (4%), while their threads waited 41,701 s for a core, which is 2.6 threads at all times. The relays used 15 to 28 CPU-seconds each in the whole run.

**Why the last were last.** The 12 killed desktops needed over 60 s to start, for 3 to 6 CPU-seconds. The next were the households of 29 and 32, which have the most links to make and the largest backlogs.

**Verdict: failed.** No write was lost, no listing went back, no byte was wrong and nothing crossed households, in 1,050 writes, 3,487 listings and 3.2 GB. The run was stopped after 12 minutes, when 497 final states were recorded and some histories were not yet checked.
Listings took up to 25 s and reads failed without a fault of their owner (P2), and 84 devices had not caught up after 60 s. The checker's own process paused about 14 times per household.

The households also failed P4 because the harness took 111 s to walk all trees. A final state now counts from the time since which its device's digest and session token have not changed, as in the checker for separate machines.
An independent review accepted that change. The workload, the limits and the seed are the same.

| Hard case | Evidence |
|---|---|
| A starved device takes a late timer for a wake, and closes each link that stays silent for 2 s. The new handshakes add to the overload | 4,028 such closes; the devices logged 21,500 new links, against 7,000 in the start of run 1 |
| A listing opens a stream to every owner to ask for its volumes' state, so a household of n has n(n−1) more TLS sessions, twice its links | Three laptops that are away from a household of 32 need 186 of its 256 streams at a relay. The relays refused 1,207 streams for that limit |

**The open question.** Do P2's deadlines and T15 hold when no other work takes the cores and the disk? A machine that runs nothing else can answer that.

## 250 devices on a machine of their own

`check fleet --devices 250 --browsers 0 --rounds 10` on `dc1b6ec3`, one run on a virtual machine with 32 cores and 64 GiB, which is too small for 500. It had 27 households, six of them of 23 to 32 devices.

| Phase, in seconds | Half | 90% | Last | CPU-seconds | Least time on 26 cores |
|---|---|---|---|---|---|
| Start | 57 | 86 | 86 | 1,717 | 66 |
| An edit from away after the relay's kill, 16 households | 0.53 | 1.16 | 2.08 | | |
| The return of 179 devices: a first new change is listed | 3.0 | 9.9 | 27.9 | | |
| ... all changes are listed | 19.5 | 42.0 | 43.3 | 724 | 28 |
| Equal digests after the load | 0.4 | 1.0 | 3.6 | | |

P1, P3 and P4 held, and nothing crossed households. None of 428 reads of 4 MiB failed while their relay was killed at 206 Mbit/s; the slowest took 1.3 s.
**P2 failed 80 times**, with listings of up to 3.9 s and reads that waited up to 13 s or were refused. The 33 that were printed all began within 18 s of each other, when the return had every core busy.
The first 90% of the devices computed for 12% of the return, and had 2.4 threads waiting for a core. The last were the household of 32, whose devices needed 8 to 9 CPU-seconds each for 60,000 changes and their links, without the optimizing compiler.

| The quiet household, median in ms | Alone before | Under load, 75 rounds | Alone after | Slowdown |
|---|---|---|---|---|
| Return with 1,000 changes | 129 | 104 | 87 | 1.20 |
| Edit | 30 | 16 | 11 | 1.49 |
| Read of 4 MiB | 104 | 91 | 82 | 1.11 |
| All three | 269 | 214 | 182 | **1.17** |

So the relays are not the limit: each used 16 to 26 CPU-seconds. **What stands in the way of P2 is processor time.** A return costs 3 CPU-seconds per device, which is nothing on a device's own two cores, and is half a minute of the whole machine here.
Two attempts cut the fleet's cost, virtual threads and the compact JVM; the next would be to send volume reports on the links. A fleet that spans machines would show whether P2 then holds, and is not built.

No run of 500 devices was made on the final code, or on a machine without other work.
