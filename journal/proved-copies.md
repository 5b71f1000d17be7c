# One strength of copy

## Problem

People delete originals on the word of `whereis` and `copies:1`. An independent test found five strengths behind the one word: equal samples, equal digests, an unchanged ctime, a record whose file had vanished, and a backup's property. Each answer used the weakest that it had.

## Groups

| Option | Result |
|---|---|
| Each user of a group tests `areConfirmed` | Rules, counts, the choice of one entry, inherited annotations, Live Photos and the page's stored groups would each need it, and the counts are computed per group |
| A second ring for likely copies | A second log of 8 bytes per member in the image, for a state that mostly lasts seconds |
| **A group has only equal digests** | Chosen. No user changes. The few that name likely copies read the chain of fingerprints |

Shared storage is still derived from equal samples. Deriving it per group would make `du` count a network mount twice until both sides had read the whole file.
Hard links with one holder and mtime stay a group without a digest, or 30 linked snapshots would be read 30 times. They add no copy.

A network mount could have counted as shared storage whenever its mtime equals another copy's. That is simpler, but would stop counting a file that was uploaded under another name. The names may differ only after a rename.

## Reading through a copy

| Option | Result |
|---|---|
| Hash while sending, and withhold the last chunk | A range is never verified, and a player has used the bytes by then |
| Have the original's owner compare each chunk | Needs that owner, and its disk reads everything |
| **Hash the copy before its first byte** | Chosen. The checksums of that pass guard later reads |

With a reachable owner, a copy above 64 MiB is hashed in the background while the owner serves, and the read then changes over. Without the owner the first byte waits for the hash: 270 s for 40 GB at 150 MB/s (computed).
The result is kept while its checksums are, and otherwise for an hour, so a seek does not repeat it.

## Costs

Three devices on one machine with a load average of 70, two alternating runs each:

| | Before | After |
|---|---|---|
| `whereis` of two copies on other devices, median of 40 | 11 ms, 9 ms | 42 ms, 28 ms |
| First read of 50 MiB through a local copy, three files | 114 to 401 ms | 333 to 543 ms |
| Second read | 104 to 180 ms | 186 to 290 ms |

## A renamed file that was edited

A pinned file that was edited with its size and mtime kept, and renamed while its owner was stopped, is listed under the new name before the owner has hashed it. A pin serves the old bytes if the owner goes off in between.

| Option | Result |
|---|---|
| The scanner hashes such a file before it records the rename | One renamed video of 40 GB stops every change of its volume for 270 s (computed), against the 60 s of P4. A size limit leaves the bug above it |
| A renamed file with a digest gets a new content version at once | Tried. It ends the bug, and fails `UnverifiedCopyTest.renamedFileIsHashedAgain`: a plain rename then loses its content version, so pins and caches of that file are unreadable offline and a backup is outdated |

It stays open: `UnverifiedCopyTest.editedAndRenamedFileIsNotListedWithItsOldVersion`.
