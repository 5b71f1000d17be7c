# Noticing that a peer is back

**Problem.** After a long outage the dial was repeated every 10 to 20 s, and nothing noticed a wake. JmDNS sends three queries and a few
announcements when it starts, so two renumbered devices whose network began to work later never met.

**Method.** A laptop and a NAS of a household of ten, in network namespaces, joined by a throwaway user-space switch with 8 ms of round trip. The
32 cores had a load of 30 to 55 from other work. Single runs; the old figures depend on where in its 20 s the timer happens to be.

| Seconds until the NAS lists the first change | Outage | Before | After |
|---|---|---|---|
| The interface comes up | 420 s | 1.02 | 0.37 |
| The process is continued | 420 s | 9.47 | 0.29 |
| Packets silently pass again | 420 s | 2.94, and 0.98 with a phone awake too | 1.08 and 1.31 |
| The same with both addresses new | 25 s | Not within 70 | 4.40 |

## Options for a silent return

Only the last was built.

| Option | Verdict |
|---|---|
| Dial every second | 13 peers cost 2.8 MB of SYNs an hour, and a thread each |
| A multicast beacon in place of mDNS | One packet reaches everyone, but not with discovery off or across a router, and default firewalls pass mDNS and no other group |
| Probe the peer that is most often awake | A new process does not know which one that is |
| **Five unicast datagrams a second, to the absent members in turn** | Both sides probe, and the first link triggers a dial of the rest. A send that succeeds after failing is a portable route event |

Listing the interfaces at every tick was built and removed: the route event covers it. An isolated laptop used 1.15% of a core with it and 0.90% without.

## Cost

Over 60 s, with discovery on, Ethernet headers and ARP included, and seven members absent:

| | MB sent per hour, before | After | Share of a core, before | After |
|---|---|---|---|---|
| The laptop, on its home subnet with every packet lost | 0.25 | 1.51 | 0.82% | 0.90% |
| A phone linked to the NAS alone | 0.26 | 0.70 | 0.58% | 0.81% |

Wrong guess: that the datagrams are the cost. They are 0.54 MB of IP packets an hour. On the local subnet each one makes the kernel send up to three
ARP requests, so the first row misses the target of 1 MB, and the second does once its 0.8 MB received are added. The same ARP timer bounds a silent return at
about a second. Because ARP is broadcast, a device with n - 1 links probes at 1/n² of the rate. The target of 0.2% of a core was missed before and still is.

## Not done

The dial still takes four to five round trips to the first batch. Sending the replication hello with the transport's would save one.
An outage too short to close a link, under about 11 s, still ends with TCP's own retransmission timer.
