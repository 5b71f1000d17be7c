# Settling a restore

## Problem

Six scripts of an independent test had one cause. A restored device counted links: the first ready peer ended its restriction, even one that lacked the lost changes too.
And what ended a wait lived in one process, while the evidence stayed on the disks, so the next start refused again.

## Decision

`RollbackStatus` stores the changes that are proven lost. They are pending until the replica covers them, every member has had nothing more to send, or a person accepts the loss. Then they move to a stored vector of waived changes, which is no evidence any more.

| Question | Options | Chosen |
|---|---|---|
| Where the loss is kept | In `Recovery`, which is already durable; or beside it | Beside it. A recovering device tells its peers so, which then ignore its vector, and it serves none of its own files |
| Must members be on together? | As `Recovery` required; or each at some time | Each at some time, stored, in `Recovery` too. A change that moves from an unasked member to an asked one, whose source is then wiped, arrives late instead of being awaited. That needs a second fault |
| Is a disk that returns evidence of the settled restore, or of a new one? | An epoch in witness and marker; or the set of disks that were read since the restore | The set. It changes no marker. The first reading of a disk belongs to the stored restore, and any later evidence opens a new one |
| Is a copy the one that was accepted? | Renew the inode file on acceptance; or store a hash of the copy's identity | The hash. The inode file must outlive the invitations that it voids |
| A token that names a later change of a stream that the restore cut short | A new restore; or waived | Settling waives every ended stream of this device, whole |
| A member that joined after the backup | Unknown to the store, so an outdated peer would be the last member | The witness names the members |

A first version let a bundle that ends a recovery count as a peer. `BundleExchangeTest` refused that, rightly: a bundle may predate a revocation. It now lets volumes be scanned, and admits no phone.

## A member that stays off

With 14 devices one is usually off, and a device that loses power while it writes has nearly always lost a change that no peer received. Can it know that the absent member lacks it too? None of these was built.

| Option | Verdict |
|---|---|
| Ask the others when they last saw that member | The two may have been linked alone |
| Take a join under its name, or the adoption of its disk, for its end | It may only be asleep, or have lost just the disk. That is why the manual has it retired |
| The witness names what each member can have received | Sound only if it is synced before each new link sends anything, which wakes the volumes' disks. The user's witness is not synced, and can be restored by itself |
| Wait only for lost edits, and not for lost scans | `outdated_peer_makes_restored_device_go_back.py` loses only a scan, and lists an older tree |

## A restore or a move

Both leave the same inodes, so the evidence must be outside the state directory, and a laptop may have no volume. `serve` keeps a witness beside the command line's session files.

- It is keyed by the state directory's path. Keyed by the device, every copy of a fixture, and each of two clones on one machine, would look restored.
- It follows every commit, because a client sees other devices' changes too, and a kill may come at any time. So it is overwritten in place without a sync, on another thread.
- It is in a directory called `.hometree`, which no scan enters. Otherwise a volume that contains it would commit each write, without end.

A home directory that is restored whole takes this witness along. Then the volumes' witnesses remain, and without those the proof in [evidence of a rollback](rollback-evidence.md) applies.

## What the witness carries

It holds the signed retirements and revocations. They thus survive a restore without a peer, and a state disk that refuses every write. Unsigned parts of a notice are left out, because other users may be able to write a volume.

## Cost

| | Before | Now |
|---|---|---|
| A device that has lost changes for good, while a member is away | Listed after its first peer, possibly an older tree | Refuses until that member returns or `sync accept-stale` |
| An edit while a volume's disk sleeps or blocks | 25 ms, once | 1 s, once |
| A change of access meanwhile | 25 ms | Up to 8 s |
| An edit on a device with a volume: median of 500, three alternating runs | 8.8, 8.5, 9.0 ms | 9.3, 9.2, 10.8 ms |
| The same, slowest 1% | 19, 13, 20 ms | 15, 12, 60 ms |
| An edit on a device without one: median | 5.4, 5.5, 5.9 ms | 6.2, 6.2, 7.4 ms |

The first three rows follow from the timeouts. The others compare `36c0bc8c` with the whole tree after this change, on a machine with a load of 25 on 32 cores.
