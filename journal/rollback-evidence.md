# Evidence of a rollback

[Settling a restore](settling-a-restore.md) has since replaced the waits and the end of the restriction that are described here.

## Problem

The rollback of a snapshot keeps every inode, so the state directory does not look like a copy. The device admitted a phone that had been revoked since, and a used invitation.
Even a detected restore showed its older tree to local clients without a session token, such as WebDAV.

## Options

| Option | Result |
|---|---|
| Restrict every start until a peer answers | The only device that is awake would serve no phone after a reboot |
| Any token that is ahead | A client that comes from another device is ahead of every device that has not synced. Only a known stream of this device counts |
| The marker alone | Built first. A revocation or a join does not advance it, a phone was served before the scanner's first reading, and setting the flag of a copy made every volume wait, which failed 7 tests |
| Write the vector to the volumes after every change | Wakes sleeping disks for each change of any device |
| Write it when access changes, and at a stop | Chosen: `.hometree/witness`. Phones and joins wait for its reading, except on a disk that is unavailable. Local clients wait 250 ms, so that no disk holds up the start |

The witness is not overwritten while the device is restricted, so it restricts the next start too. `sync accept-stale` waives what it names, in case the disk has become read-only.

That left no evidence of the edits since the last change of access if the run ended in a crash. A flag for an unclean stop cannot tell such a rollback from the crash alone, and restricting both would withhold the tree after every power cut.
So the evidence must be on another disk before the acknowledgement: a request that has changed something now waits for the witness of every fixed volume (`rollbackAfterACrashIsDetectedIfItLosesOnlyTheLastEdit`).
One volume would wake fewer disks, but nothing tells which of them a snapshot includes. The edit is pushed to the peers meanwhile. A device that is the only member skips this for ordinary edits.

A disk that has not answered cannot be told from one that never will, and an edit must be accepted while a disk hangs. Any program therefore acknowledges at some point without that disk, here after 25 ms, and the write follows when the disk answers.
The proof covers only a disk that never answers. For a slow or sleeping one, 25 ms was chosen in place of the first 1 s, so that no edit waits for a disk; that is a trade-off, since waiting for the spin-up would close the gap at seconds per edit.
`RestoredAccessTest.rollbackAfterACrashBeforeAnyDiskHasAnsweredContinuesFromTheSnapshot` pins the outcome.
Until then the disk equals one that was rolled back too, which is the case below. A change that only arrived from a peer was not acknowledged here and is not lost. A client that has seen it holds a token that names it.

A device that provably lost changes also withholds its tree from local clients, if another member may have a newer one. Its own files stay readable by `/v1/content`, which checks them against the disk.
The local `status` stays `ready` with a warning, because scripts wait for that before they run `sync accept-stale`. `volume accept` shows the tree too: it is a person's decision to continue without the peers.

## What no rule can decide

Take two histories. In the first, the device is switched off at t and started at u. In the second, a snapshot of all its disks is taken at t, a phone is revoked, and the snapshot is restored at u.
Suppose that no peer is reachable and no client sends a newer token. Then every disk, the clock and every message are equal, so the device acts alike in both. The first history requires it to serve the phone, so it does in the second.
The same holds for an invitation, an exclusion and the tree. `RestoredAccessTest.rollbackOfEveryDiskWithoutAPeerContinuesFromTheSnapshot` pins that.

Withholding the tree of every copy was tried, and refused the release fixtures, which are copies that lost nothing. A directory that was moved and one that was restored leave the same inodes,
so without a witness, a marker or a token both show their tree: `movedStateDirectoryShowsItsTreeWithoutAPeer`.

A device that is the only member has no newer tree to wait for, since no copy of it remains: `restoredDeviceThatIsTheOnlyMemberShowsItsBackup`. The store alone cannot tell that, because the snapshot may precede the first join, so the witness says whether there were other members.

A phone's edit that an undetected rollback has lost is applied again when the phone repeats it, which is what the phone asks for. If the first application had reached a peer, the two [count once](edits-through-any-member.md).
