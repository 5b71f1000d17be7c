# Suggesting instead of matching

**Problem.** The manual listed 19 pairs of histories with one outcome. In some, annotations land on an unrelated entry, which A3 forbids. A missing annotation with a suggestion is the safer error, so each guess was examined again.

A suggestion exists only for a *missing* entry. It can therefore replace a match of a deleted entry, but not a guess about an entry that still exists: there, not matching leaves the annotations in one place and says nothing.

| Guess | Verdict |
|---|---|
| A file takes a path within 10 minutes, across a restart | Removed. Its twin needs a stop inside a save's vacancy, and then a second save |
| The same after an undetected rollback, or at any time without birth times | Removed. The first sync now gives the result of a device that had lost nothing |
| An empty directory's namesake is created after the deletion was recorded | Removed |
| The former content of a saved file is in an annotated file, or in an earlier copy on its volume | Removed. The annotations stay at the name |
| A namesake is created in the 10 minutes before the deletion is recorded | Stays. It is every move by `cp -r`, and no suggestion can carry a pin |
| A file takes a path within 10 s | Stays. `git checkout` and several editors make those calls for every save |
| A rotation, or a move with a new file | Stays. Both files exist, so nothing would be suggested, and a saved photo would silently lose its tags to its original |
| A reused path before a rolled-back device's first sync | Stays. Every save by rename while a device is off looks the same |
| The same, if the new file was annotated before that sync | Stays. The person saw the earlier annotations on it, and one ID holds both |

With the four removals, none of 400 `FILES`, 400 `DISKS` and 100 `CLOCKS` seeds from 910,000,000 failed. The oracle is unchanged.
Of 2,600 seeds from 900,000,000 on a slightly earlier build, two failed, as they do on `36c0bc8c`: [one on clock skew](bugs/clock-skew-hides-emptied-directory.md), and [one that is open](bugs/unsynced-annotation-leaves-with-corrected-save.md).

## The oracle's three exemptions

None describes a missing entry, so a suggestion replaces none.

| Exemption | Where the annotations are |
|---|---|
| A rotated file with a scanned hard link moves, unscanned | At the name, on a file that exists. Following them would take one more guess, and give the copy of a link the annotations of a saved file |
| A directory moves into its annotated backup | On that backup |
| A resolution leaves with its values when their edge is withdrawn | With those values. It is no match |

A build without the three passed the four seeds that had led to them. That shows nothing, since a seed's schedule changes with each build, and `IdentityLimitsTest` and `ArrivalEvidenceTest` still produce the first two histories.

## The planted fault `renumber-drive-on-each-host`

The log of inodes lets each host of a drive follow every rename, so the simulator never reached the code that the fault removes. Each `DISKS` run now ends with a round trip without that log.

| Last action | Seeds of 60 that find the fault |
|---|---|
| A file is edited and renamed, and the log is deleted before one or both trips | 0. The returning host adopts a file by its size and mtime |
| A directory is renamed and all its files are edited, and the log is deleted before both | 11 |

It comes after the last round, so every earlier step of a seed is as before.
