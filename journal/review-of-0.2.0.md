# The review of 0.2.0

Made without having written the code under review. [The final check](final-check.md) has the runs with faults.

## The known faults, on real processes

At `b5a2b1c`, with new inputs.

| Area | Inputs | Result |
|---|---|---|
| Annotations | 27 paths after moves between volumes and devices, four kinds of save, a swap, trash, a rotated log, a branch switch, an ignored directory and restarts; a reinstall; a btrfs snapshot; a deleted album; a retired device | Held |
| Bytes and copies | 94 reads during 40 MB writes in place; a hard link; a file that differs in one unsampled byte; another member's mount and a bind mount of it; a pool without a disk; five orientations, CMYK and TIFF | Held |
| A flipped bit in a name | One of 150,000 | It reached no peer. **The damaged device listed the wrong name for 1.1 s** |
| Leaks | 38 private paths, 16 typed ignore lines, copies of a state directory, the WebDAV password | `etc/shadow` and SSH host keys in a system's backup were indexed. Fixed |
| Modes | `get` and the mount | `cp` from the mount made a private file 644. Fixed. `get` still creates a private directory as 755 |
| Limits, with 256 MB | 24 requests of 13 MB or 10,000 entries at once; 500 stalled downloads; a page of 210 MB; a full btrfs; a dead mount | Held |

Left to the test suite: the web page, exFAT, a failed fsync, `EIO`, an `Error` in a job, kernels without `statx`, container bridges, `past-14d`, and pins of an external drive.

## The upgrade from `3b34ae3`

Three running devices, one at a time, with aliases after two moves, removed tags and links, conflicts, pins, a portable drive and a laptop that stayed away. Nothing was revived.
Two of the laptop's edits did not survive intact; after the fixes, the same upgrade kept both.

| Edit | Result | Fix | Rejected |
|---|---|---|---|
| A new rule, while an upgraded device changed it too | Lost, with no conflict. 0.1.0 writes the folder's own record, which the `rule` property hides | The property holds a hash of the value that it hides. The author of a value that no revision had seen writes it as a conflict | Converting at the first start: that device cannot know whether a later edit had seen its own, so it would revive rules |
| The first tag of a file that moved meanwhile | Missing, with no name | Anchors are written before the first sync | Deriving the anchor later: the tombstone has no name |

## Time zones

A member whose JDK lacked the zone used its standard offset, so its summer dates differed by an hour. Two JDKs that both know a zone also disagree after a country changes its rules.
The transitions now replicate, and a member with a newer database replaces them. Only a fixed offset for everyone is simpler, and that puts an hour of each summer night on the wrong day.

## Replaced tests and rules

| Change | Verdict |
|---|---|
| The checker's read rules | Stricter: each failure needs a cause, and late answers are no longer allowed |
| `EnrolmentTest`, `RocksFullDiskTest`, `TreePropertyTest` | Stricter |
| `RecoveryTest` | As strict. The lost changes are now the device's own, since it waits for no others; a new test covers both cases |
| `IgnoreRulesTest` | As strict. Its defaults moved to `DefaultIgnoresTest`, and a malformed line is now reported instead of stopping the scan |
| `ReferenceTree` | As strict, with the new rules derived independently. It has no `rule` property and no deletion that saw a link; only examples test those |
| `MultipleHostsTest.ambiguousCopiesInheritNothing` | Removed, because both copies now share the annotations |
| `ReleasedStateTest.scansTheSameDisksWithoutChanges` | **Narrower.** The scanner is held to the same result, but hashing is left out, and on a copied disk it writes a new content version |
| `GuardTest` | Two more public routes: the service worker and the authority's certificate |
| The simulator with a damaged index | A new fault. That device's own listings are exempt until its repair |

The oracle of A1 to A4 is new. A1 has no exemption for lack of evidence. A3 requires an annotation to follow only if some evidence outlasted the round,
and takes two files as related for good once one took the other's path with no inode to tell them apart. So it accepts the
[documented case](../docs/matching.md#how-annotations-follow-a-file) in which a new file gets the annotations of one that left.
Converged states get up to five attempts. A4 is checked only in them, and only against false copies.
Its device count is bounded by the devices that hold the bytes, and no longer by those of the listed copies: that is A4, but not the report's consistency.
