# Which disk is this?

**Problem.** Five known issues had one cause: an absent name was believed although the storage might be incomplete or old. Each earlier fix had added a sign of damage: the branches of mergerfs, a listing without ".", the directory's mtime, then its ctime.

**Decision.** `AbsenceEvidence` is the one function that decides. An absent entry is deleted if its removal was notified, or if the storage is known to be the recorded one and complete. Otherwise it stays listed as a problem. The signs of damage are deleted.

| Option | Result |
|---|---|
| The pool's capacity from `statfs` shows that all disks are present | Rejected. A blank replacement of the same size passes, a damaged directory changes nothing, and the capacity of ZFS varies |
| A directory whose ctime is later than its newest record has had a deletion | Rejected. A temporary file, followed by damage, gives the same times |
| A copy whose directory is newer than the absent entry is a later copy | Rejected. It compares the clocks of two computers, and a restore that keeps no directory times passes |
| The whole volume is `old_copy` while it lacks an entry | Rejected. One deletion on a read-only share, while the device is stopped, would make all its files unreadable |
| Keep each entry until a notification, its return or `volume accept` | Chosen |

A notified pass is no evidence, because retries and overflows start one too, and a full pass can overtake it. `NotifiedRemovals` therefore keeps the last 32,768 removed paths until the scanner is idle.
`UnconfirmedDisks` is stored, because the scan of an old copy records its root, and may write a marker on it; after a restart it would pass for the original.

**Cost.** A real deletion on such storage needs `volume accept` if it happened unobserved. Two tests had required the opposite, and now require the problem and its acceptance: `cases/identity/pool_deletion_with_restored_mtime_stays_listed.py` and the later copy in `OldCopyTest`. Their histories leave the same observations as a damaged directory and an old copy, and of the two errors only the deletion evicts a pinned last copy.

**A card without files.** Every disk has half of an empty sample. Such a disk must now have no unrecorded entry, unless it has stayed mounted since it was added or recognised. `FILES` seed 732000570 on `94d3003c` then failed: the process died between the record of a new volume and its marker, and the disk had only unrecorded entries. The rule therefore applies only once a scan has begun.

**Equal roots.** Two disks that are formatted in the same second, or two tmpfs mounts of one kernel tick, have one root inode and birth time. A script that swaps two nested tmpfs mounts therefore lost entries in some runs, on 0.3.0 too. Requiring one unchanged file was rejected, because renaming the top directory would then need `volume accept`. `FileSystemIds` keeps `f_fsid` in the state directory instead. It is no part of the identity, since that of XFS changes with the device number: another ID only makes the sample decide.

**A card that is swapped and swapped back.** All FAT roots have one identity, and mount IDs were reused, so no check before or after a lookup could tell. On Linux a pass now resolves its paths through a descriptor of the root, and stops if the path leads elsewhere.
Holding every nested disk would let any pass keep it from being unmounted. So a pass holds only a nested FAT disk, from its first reading of it; no other disk can then get its mount ID. On Windows that ID is the volume's serial number.
On macOS and before Linux 5.6, `java.nio` has no `openat` with the scanner's attributes. `SecureDirectoryStream` does give the inode, so each reading by name is compared with one through the held directory, at one more `stat` (`HeldDirectoriesTest`; never run on a Mac).

## Where no rule can tell

| One history | The other | Why the observations are equal | Outcome and test |
|---|---|---|---|
| Only 0.2.0 has scanned the volume. Its host is reinstalled, and the last file of directory D is deleted at time T | D was created at the same time, and a disk with that file and the same directory mtime was mounted on it. The disk is unmounted, and a file is created and deleted in D at T | The records of 0.2.0 have no mount points, and those of unannotated entries no inodes. The reinstallation has removed the baselines. The mount table and every attribute of D are equal | The entries stay until `volume accept`: `EmptiedDirectoryTest.entriesThatOnlyTheReleaseScannedStayUntilTheyAreAccepted` |
| A file is deleted on the server of a share | The server's pool loses the disk with that file, and another file is created and deleted in its directory | NFS and SMB do not say how the server stores its files. Names and attributes are equal, and the capacity can be | Deleted, because otherwise no deletion on any share would ever be recorded: `PoolDeletionTest.deletionOnAShareIsRecorded` |
| A block-level clone of a disk without a marker, made before file F was created, takes its place | F is deleted from the disk itself on another computer, whose clock shows the directory's earlier time | The clone has every inode and birth time of the disk, and hometree has never written to either | Deleted: `OldCopyTest.readOnlyDiskWithTheRecordedRootDeletesWhatItLacks` |

**Tests.** `PoolDeletionTest`, `OldCopyTest`, `SwappedDiskTest`, `OutdatedObservationTest`, and in `cases/identity/`, `lost_disk_of_other_pool_deletes_entries.py` and `damaged_pool_directory_on_two_disks_deletes_entries.py`.
