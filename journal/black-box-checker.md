# The black-box checker, and what it found

The simulator leaves out file content, the scanner, HTTP, TLS and RocksDB, and `kill -9` leaves out fsync. The checker
covers those with real processes. It was written from the promises, apart from the product.

## Design

| Problem | Options | Choice |
|---|---|---|
| See which changes a replica holds, in one snapshot | Stat many records (many snapshots); read the vector (the product's own claim); one folder | Each tag, link, folder and new file adds or removes one uniquely named *mark* in `/Log`, so a listing is a bit set per device |
| Know a device's order of writes | Concurrent writers and a search for a linearisation; one writer per device | One writer. The prefix test is then three linear passes |
| What a wipe may destroy | Anything since the last convergence (hides losses); nothing (false alarms) | A write is required if a state directory that was never rolled back past it showed it, or a later write of its device |
| "Superseded by an edit that had seen it" | Infer it from times; conditional writes | `base_revisions` names the one value that a write may supersede, so the expected leaves are exact |
| Judge the bytes of any range | Digests of whole files; self-describing content | Each 8-byte word encodes file, position and version |
| Separate machines | A central client (the API is on loopback); a driver per machine | A driver per machine appends to its own history, resumes from it after a power loss, and is verified offline. Sessions cannot move there |

## Faults found in the product

All runs had 3 to 5 devices and 30 s of load, on 32 cores that other work kept at a load average of 30 to 330.

| Seeds | Fault | Fix |
|---|---|---|
| 2 of the first 24 | P4. A restored device took a peer's vector as its target, the peer was rolled back or wiped before sending it, and the device answered `replica_behind` from then on. The simulator had met this and called `accept-stale` | Recovery ends once every active member has been connected for 5 s with nothing more to send |
| 5 of the first 24 | P2, P4. After a wipe, a file rewritten with the same size and an mtime 1 s later passed for FAT rounding. Its new bytes were served under the old mtime, and the listing never caught up | The version published at the first read takes the disk's mtime. An odd second tolerates less than 1 s |
| 1 of the first 24 | A request in progress at a clean stop got 500 `internal_error`, with nothing in the log. Jetty reports its own closing of the connection so | The connection is closed without a response. Stops under 48 clients: one 500 in 12 before, none in 24 after |
| 1 of the next 20 | P3. A directory renamed twice in 0.6 s was deleted and revived, which hid its files for 0.5 s. Deletion waited for a notification only for a fixed time | A missing directory is first sought among its siblings by identity. A full pass no longer discards notifications that an open pass waits for |
| 4 of the next 20 | P2. Refusals took 3.06 to 3.48 s at a load average near 300. The product used 2.7 of its 3 s | Silence timeout 2 → 1.6 s, total 2.7 → 2.3 s. The cost: a link that stalls for 1.6 s now fails a read. That load did not recur, so the gain there is unmeasured |

After the fixes, 40 of 41 seeds passed; the other is the checker's own fault described below.

The first seed passed, with every kind of fault in it. A wrong guess on the 500: that a handler was interrupted. A stack
trace from Jetty's error handler showed otherwise.

Two faults were in the checker. `HttpClient`'s timeout ends with the headers, so a planted fault that stalled a body hung
the run. And beyond P2 it demands that an owner reads what is on its disk now; seed 254 failed that 0.2 s before a wiped
device had finished rejoining, by returning the listed revision. The demand now starts when adding the volume has returned.

## Planted faults

`experiments/planted-faults/run.py`, seed 1, 4 devices, 20 s. The count is that of the first promise reported.

| Fault | Violations | Reported as |
|---|---|---|
| Serve a stale cache entry | 324 | P2: older than the listed version |
| Serve stale bytes under the new revision | 23 | P2: wrong bytes |
| Refuse 3 s late | 8 | P2 |
| Acknowledge without waiting for the write | 8 | P1: an acknowledged note is missing |
| Ignore the session token | 394 | P3: a session went back |
| Take each page from the newest snapshot | 24 | P1: the final listing skipped entries |
| Resume a range into another version | 12 | P2: wrong bytes |
| Refuse a range of an unchanged file | 6 | P2 |
| Drop a loser | 82 | P1 |
| No fsync (`setSync(false)`), 5 machines, 7 power losses | 1,652 | P1, and 864 of P3 |

The reader once sent a new `User-Agent` with each request, so no run reached the guard against spliced downloads. `ResumptionModel` now keeps one until it is refused.
A first version recorded a needless refusal as `revision_changed` and missed its planted fault, because a nearby rewrite or outage excused each one.

## What it does not cover

Locally, a device is cut off from all peers or none; pairwise and one-way partitions need separate machines. Rollbacks
wait until a new member has met every peer. Clones, full disks, wrong clocks and portable drives are left to the simulator
and the unit tests; pins, bundles and the mount have their own tests. Households hold at most 20,000 files, so nothing here
shows that a run included a state transfer.
