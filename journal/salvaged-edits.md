# Salvaged edits

**Problem.** `Salvager` writes the edits behind a damaged log entry again, under new IDs. An absent peer may hold the original and have superseded it,
so the copy returned as a losing conflict (`FILES` seed 627337 on `25e4ff2`). If the damaged entry was the anchor, the note did not follow its file (seed 103037).

| Option (only the last was built) | Verdict |
|---|---|
| Wait for every peer | Hides acknowledged edits for as long as a laptop is away |
| Name the original in the copy | Changes the formats |
| The author withdraws the copy later | The conflict shows until it is online |
| **The copy keeps the author, timestamp and body** | A losing leaf that equals a superseded revision in those is no conflict, and the next edit supersedes it |

That needs the original in the history of 32 revisions, and misses folders: a salvaged folder is a new record, and a deletion's vector does not cover a copied link, which revived the folder.
Naming the original turned out to need no new format. A property `salvaged:COPY` holds it as two numbers, on which no replica waits.

| Case | Rule |
|---|---|
| One of the two is a losing leaf, and the other is applied and no leaf | No conflict, whatever the history holds |
| A deletion's vector covers one of the two | It covers both |
| The original of a folder arrives | The salvaging device writes the copy's later edits to it, and deletes the copy. Only that device does, because two would write duplicates again |

An edit that is salvaged twice has only the comparison of author, timestamp and body.

**Wrong guess.** Deriving the anchor during the salvage did not fix seed 103037: recovery comes first, and had delivered the file's bare tombstone. The anchor is now derived at start.

## An edit that is repeated after a restore

The comparison assumed that a device's edits of one record have increasing timestamps. If the parent is ahead of the clock, the timestamp is the parent's plus 1.
A restored device on which a person repeated an edit therefore wrote the same author, timestamp and body again. If the first edit had been superseded, the second was hidden as its copy,
and the next edit superseded it unseen (A1; `DISKS` seed 223000294 on `55cb58f5`).

| Option (only the last was built) | Verdict |
|---|---|
| Remove the comparison | An edit that is salvaged twice would return as a conflict |
| Raise a timestamp by an amount that depends on the stream | Changes which of two concurrent edits wins everywhere, and repairs no stored edit |
| **Require provenance if the timestamp is 1 above a superseded revision's** | `RecoveryTest.editThatIsRepeatedAfterARestoreIsKeptAsAConflict`. Disk entries, and fields that only devices write, are compared as before |

The cost: a salvaged copy of such an edit shows as a conflict while its `salvaged:` property has not arrived, which a large salvage writes in a later batch.

## A parent that arrives later

In `FILES` seed 1073010 on `298e23a`, the damaged entry was another device's note, which the salvaged edit had superseded. No connected peer had it.
The copy could not name it as a parent, because replicas would wait for it, so it became a conflict when its author connected.

| Option (only the last was built) | Verdict |
|---|---|
| Salvage once the parent is applied | Hides acknowledged edits, forever if the parent is lost |
| Supersede the parent when it arrives | Its holders show the conflict until that edit reaches them |
| **A property `superseded:PARENT`, written with the copy** | A losing leaf that it names is no conflict, and neither is a salvaged copy of that leaf |

The parent remains a stored leaf. A marker in its record supersedes it, since it would otherwise win.
The seed passes with the property ported to its commit. So do 1,500 seeds of each scenario from 1,200,000 with the whole fix.

Two cases remain, found by reading the code and by no seed. Until the damaged parent arrives, the revision that it had superseded shows as a conflict, because only the damaged entry names it.
If the salvaged edit is itself a marker, the parent wins its own record, and shows once that entry is detached.

## Since the store is mirrored

A salvage now needs damage to [both copies](mirrored-store.md), so one damaged place reaches none of the cases above. Orphaned batches with a marker are also kept, and applied
when the damaged parent reaches the salvaging device. The false conflict remains until the same moment.

## While the salvaging device is away

Other devices listed a salvaged folder twice, and showed the damaged parent of a marker, until that device had received the original or the parent.

| Option for folders (only the last was built) | Verdict |
|---|---|
| Every device merges | Concurrent merges write duplicates, which return as conflicts or revive the folder, and the absent device still edits its copy afterwards |
| Hide the copy | Hides the edits that only the copy has |
| Read the two as one folder, and write nothing | `FolderAliases`. Each field and link has the winner that the merge will give it, and a deletion covers both |

While aliases exist, each change of a folder recomputes all folders.

A record with a marker is now read without the leaves that a salvaged edit superseded. Listings read only a record's stored winner, so if a concurrent value lies below the parent, any device also writes the marker again, at its next check, which runs every second unless a compaction is running. Until then a listing can show the parent; the entry's details do not.

**Wrong guess.** The marker's `superseded:` property was taken to exist. In the test the marker had not been copied at all: that required a value of its field among the orphaned batches, lest it hide the only one. It is now also copied if its stream has lost nothing, that is, if the damaged batch was another device's.
A marker behind a gap in its own stream, with no such value, is still dropped: its value may have been in the gap (`markerIsDroppedWithTheCopyOfItsValue`).

## Edits that get no copy

That marker, and an edit of a record that the salvaging device lacks, stayed on that device. When an absent peer brought the gap to the others, they showed the replaced value beside the later salvaged edits until the salvaging device synced again.

| Option (only the last was built) | Verdict |
|---|---|
| A marker with a condition | Leaves the edits of missing records |
| Any device copies a deferred edit | Copies by several devices are not related to each other, and return as conflicts |
| A message that offers orphaned batches | Needs its own relaying, and misses bundles and state transfers |
| **The batches replicate as `orphan:` properties, before the first copy** | `SharedOrphans`. Whoever receives the gap applies the originals in its next commit. `editWithoutACopyAppliesWhereTheGapIsFilledWhileItsSalvagerIsAway` |

Only the batches up to the last such edit are shared, so most salvages share none. Their author deletes the properties once it has applied the batches.

While no device has the gap, nothing can decide a marker or an old value: in one history the destroyed batch held the value's replacement, in another it did not, and every intact byte is equal.
Hiding the value would lose it in the second, so it shows (`markerIsDroppedWithTheCopyOfItsValue`, and `valueThatTheDamagedParentSupersededIsAConflictUntilThatArrives` beside `valueThatTheDamagedParentHadNotSeenStaysAConflict`).
