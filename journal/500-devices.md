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
| Only laptops that are away get a network namespace | One for each device | The kernel's neighbour table holds 1,024 entries for all namespaces, and the fleet has 7,000 pairs |
| A firewall around such a laptop | `--advertise` with a closed port, as in the demo | The laptop could still dial the others |
| Enrolment and `relay invite` inside the harness | A command for each | In the first run, 195 JVMs for invitations took a minute on the relays' three cores |
| Cores of their own for the relays and the quiet household | Sharing all | Real households share relays and no processors |
