# Evidence of a rollback

## Problem

The rollback of a snapshot keeps every inode, so the state directory does not look like a copy. The device admitted a phone that had been revoked since,
even while a volume's marker named changes that its store had lost.

## Rule

A marker or an authenticated client's token proves a rollback if it names a change of this device that the store lacks. The device is then restricted like a copy.
The file `inode` keeps that across restarts, and `sync accept-stale` waives the named changes durably, because the marker keeps naming them.

| Rejected | Why |
|---|---|
| Any token that is ahead | A client that comes from another device is ahead of every device that has not synced |
| A token's unknown stream | The token does not name its author, which may be any member. That client is still refused |
| Restrict every start until a peer answers | The only device that is awake would serve no phone after a reboot |

## What no rule can decide

Take two histories. In the first, the device is switched off at t and started at u. In the second, a snapshot is taken at t, a phone is revoked, and the snapshot is restored at u.
Suppose that no peer is reachable, that each marker is as it was at t, and that no client sends a newer token. Then every disk, the clock and every message are equal,
so the device acts alike in both. The first history requires it to serve the phone, so it does in the second. The same holds for an invitation, an exclusion and a delivery.
The tests `RestoredAccessTest.*WithoutEvidence` pin that outcome.

## What is left

These differ in an observation, or could be made to:

- A revocation or a join does not advance the markers, so a volume that was not rolled back reveals it only if a scan has recorded a change since the snapshot.
- A phone is served between the start and the scanner's first reading of the marker.
- Local clients without a token see the older tree after a proven rollback. Refusing them conflicts with keeping a waiting volume's files readable.
