# The full-size check on one machine

`experiments/full-size/run.py` runs the unchanged `check drive` of [the final check](final-check.md) 14 times on one host.

## Differences from separate machines

- The times of the faults were not kept, so the schedule was rebuilt from its description, with the same faults and the same end.
- The kernel had no netem, so a small program delays and drops packets between TUN devices.
- Each phone has two cores of its own. The computers, drivers and mounts share the rest: 20 of 32, where separate machines had 44.
- The images were on tmpfs, so an fsync was fast, and a phone's reads were limited to 200 MB/s. The JDK stays in the page cache across a power loss.

## Stricter rules

Each has a hand-made history in `HistoryCheckTest` that the previous rules accepted.

| Accepted before | Now |
|---|---|
| Any `replica_behind` or mount error after one rollback | Only until the device has listed without an outage with each peer |
| Any lost request or expired cursor | Only if a fault ended that device's process; a lost request also after a freeze. A lost read has the 3 s too |
| A listing of any duration | 3 s for each request, and for a whole directory of the mount |
| Any wait of a read that ended during a disconnection | Its first byte has 3 s |
| Refusals for 5 s after a state transfer, a recovery or a pause of the checker; any device's fault, if the owner was unknown | Only during a recovery or pause, and only faults of the reader or the named owner |

`check --sparse-faults` left 775 reads without an excuse in 60 s, against 71 to 196 in dense runs of 20 or 30 s.

## Runs

In runs 1 to 4, other work kept the host's load average between 30 and 200, and steal time was at most 1%. Run 5 had the host to itself, with 2% steal time. The runs with 7 devices had three phones, all 3 million files and the same kinds of fault.

| Run | Devices | Fixes | Files equal the disks | Last change | Longest connected wait before a failure | Slowest listing request |
|---|---|---|---|---|---|---|
| 1 | 14 | None | **No** | **73.5 s** | **15.1 s** | Not recorded |
| 2 | 7 | None | **No** | 43.6 s | **10.6 s** | **10.7 s** |
| 3 | 7 | [Scanners](bugs/read-waits-for-first-view.md), [comparer](bugs/comparer-writes-after-deadline.md), [clutter](bugs/listing-waits-for-clutter.md) | **No** | 43.3 s | Under 3 s | **6.0 s**, all after a start |
| 4 | 14 | Also [emptied directories](bugs/emptied-directory-keeps-entries-after-reinstall.md) | Yes | 41.0 s | **15.0 s** | **14.2 s** |
| 5 | 14 | `d89e075a` | Yes | 50.9 s | **4.0 s** | **10.1 s** |
| 6 | 14 | `4cc79ded` | Yes | 53.4 s | **12.8 s** | Not kept |
| 7 | 14 | `ee211a57`, with thread dumps | [**No**](bugs/reinstalled-device-lists-old-mtime.md) | 47.3 s | **5.5 s** | **10.8 s** |
| 8 | 14 | `9eb3631e`: also [folders](bugs/folder-edit-decodes-subtree.md), [verification](bugs/volume-change-verifies-index-per-rule.md) | Yes | 51.3 s | 2.9 s | **9.2 s** |
| 9 | 14 | `55c1859c` | Yes | **Over 81 s** | **15.0 s** | **13.6 s** |
| 10 | 14 | `b34cd2d9` | **Late** | **Over 115 s** | **15.0 s** | **8.4 s** |

No run destroyed a write, returned a wrong byte or went back. A busy host completes fewer writes (10,155 in run 4, against 17,874 on separate machines), which shortens a phone's recovery.

In run 4 the 20 shared cores were saturated: a computer's threads ran for 1.3 s per second and waited for a core for 8 s. The long waits were for computers' scanners in the 20 s after a start.
Their thread dumps show progress, with several commits per pass, and no lock. Run 3 had no such wait.
One phone's last read in run 4 began after the others had exited.

Run 5 had 29 violations, all of deadlines: 27 of 25,199 listings, and 2 reads. The check saturates the host by itself: during each slow listing, the device's threads ran for about 2 s per second and waited for a core for 5 to 12 s.
Of those listings, 24 were whole directories of the mount, which [fetched too much](bugs/slow-mount-listing-refetches-entries.md), and 24 began within 20 s of a start. One read waited 4.0 s for a connected phone, which then lost power.
The other got its first byte 3.1 s after the request, while its owner was down. The phones read up to 16 GB each from their disks, because their index does not fit their page cache.

Runs 6 to 8 had the host to themselves, and 105, 104 and 54 violations of P2. Most slow listings of run 8 began within 20 s of a start. Two reads waited 3.4 and 4.2 s for a disconnected owner, which was not traced.

Run 9 had the host to itself, and 112 violations of P2 and 2,352 of P4. Those of P4 that were traced have one cause: [nomination by size and kind](copy-evidence.md) selects most small synthetic files, so the devices were still fingerprinting when the check ended, and a wiped device was still renewing content versions.
The checkpoint grew from 34 to 75 MB. Postponing that work would only hide it from the check, and nominating fewer files would miss copies. In a household of three, its profile is two thirds hashing and generating bytes.
Most slow listings followed the power loss of all devices. In the 20 s after a start, the compilers take a third of a device's processor time and its scan a quarter.
Restored devices also refused writes to their volumes for up to 80 s, since a lost scan is given up only after every member has been seen to lack it. The checker has no rule for that wait.

Run 10, with 6% steal time, had 39 violations of P1, 183 of P2 and 2,686 of P4, and one exit:

- Three files that a device had created during a partition, just before its wipe, were on its disk but unlisted when 13 devices took their final state. The device that read last listed them.
  The wiped device waited for a peer with its old member's records. It probably waited for a restored phone, whose own recovery took 89 s.
- A small device was killed by its cgroup with 508 MB of anonymous memory, on a maintenance thread, just after a partition had healed. That was not traced, and run 9 had no such exit.

The first listings of 5 to 39 s in the final check were partly the checker's: its first listing has pages of 20 entries, with a pause of 10 ms each.

## After the waits of 0.5.0

The question for each run, on a 32-core virtual machine of its own:

- 11: What does a restored device lack, how long does it wait, and which kinds of request miss the deadlines of P2?
- 12: Every start had rebuilt its index. Which violations remain once an image is written under load?
- 13: Do reads still wait for the owner's scanner once its commits overtake the peers' messages?
- 14: What fails with all these fixes?

The check was unchanged. Runs 11 to 13 took a thread dump of each device every 4 s. Each is one run, so the counts are noisy.

| Run | Adds | P2 violations; of them listings | Slowest listing request | Writes | A restored and a wiped phone were ready after | Files equal the disks |
|---|---|---|---|---|---|---|
| `f1aa1d03` | | 255 | 11.7 s | | Three mounts never started | |
| 11 | [Shorter waits](bugs/restored-device-refuses-its-mount.md) | 87; 70 | 12.3 s | 11,608 | 56 s; 19 s | Yes |
| 12 | [Images under load](bugs/busy-device-never-stores-its-index.md). Steal time was 20 times that of run 11 | 141; 73 | 14.4 s | 8,633 | 51 s; 20 s | Yes |
| 13 | [Commits overtake messages](bugs/commits-wait-behind-peers-messages.md) | 48; 36 | 7.9 s | 13,824 | 58 s; **88 s** | [**Late**](bugs/checksum-collision-fails-every-checkpoint.md), with 26 violations of P1 |
| 14 | That fix, shared checks of one file, and `a7c2dbcc` | 74; 45 | 8.6 s | 12,612 | 59 s; 25 s | Yes |

Readiness counts from the last restart. **Run 14 fails P2 and P4, and has no violation of P1 or P3.** With an image, a device listened 2 to 6 s after its restart, where it had needed 6 to 11 s. The two that had been restored shortly before needed 9 and 10 s.

**P4.** All final trees, conflicts and listings of the synthetic volumes were equal. But the digests and tokens were still changing when the polling ended, 79 s after the last restart, and the final states date from up to 76 s.
The comparers were still running. It was not shown that only their results arrived late, so the rule was not replaced. The restored phone's 59 s are those of its link, which carries the load's notes.

| P2 in run 14 | Violations | Cause |
|---|---|---|
| Listings within 15 s of a start or a recovery | 41 | In the dumps of runs 11 and 12: names, clutter and copies that are not in the image, and Tika's table of media types. The mount's process is new too |
| Other listings | 4 | Not traced |
| Reads that waited 3 to 10 s | 16 | In those dumps: the owner's scanner and new streams, just after a start. Seven were in the partition that only one device bridges |
| Reads of one restored phone's mount, each refused after 1.5 s | 11 | Its saved session had seen a lost change, which is refused until `sync accept-stale` |
| Rescans of a wiped device | 2 | Its volume waited for a member without power |

| Cores in use, run 14 | 0 to 110 s | 118 to 145 s, after all had lost power | 221 to 281 s |
|---|---|---|---|
| The 8 computers | 12.6 | 11.8 | 9.2 |
| Their requests; blocking work, with the scanners; applying; compilers | 29%; 15%; 10%; 8% | 20%; 17%; 6%; 27% | 17%; 28%; 2%; 3% |
| The 6 phones, of their 12 cores | 8.2 | 8.6 | 4.4 |
| The same shares | 33%; 13%; 11%; 9% | 24%; 15%; 7%; 26% | 23%; 7%; 6%; 8% |
| Drivers; mounts; link emulators | 2.7; 1.1; 1.3 | 3.9; 1.4; 0.7 | 2.2; 0; 0.4 |

Each device's threads waited for a core about twice as long as they ran.
