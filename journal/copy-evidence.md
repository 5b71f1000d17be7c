# Which files are compared, and what proves separate storage

## Nomination by size and kind

**Problem.** A copy with another name and mtime was never compared. Nor was a confirmed one after a rename and a read had given it a new content version.

`experiments/copy-records/NominationCosts` generates 3 million files with log-normal sizes per kind (29 TB), of which 1.49 million are in groups of copies. Size and kind nominate 368,422 more:
177,778 photos, 133,915 source files, 53,456 documents, 572 songs, 5 videos and 2,696 others. An equal name or mtime would have nominated 10,595 of them. Their owners read 310 GB once, 1% of the household.

That is 35 minutes of one hard disk at 150 MB/s, and 30 more for the seeks at 200 IOPS (computed), once, spread over the owners at idle priority. A hash of the first block as a stage before it would save only the first half, and cost a second kind of record, so it was not built.
The share grows with the household, because photos compete for the same 5 million sizes: at 30 million files most photos are nominated. That stage would then pay off.
`bench` skips the synthetic files over 256 KB unless it gets `--compare-large-files`, since one machine would hash for all 14 devices. Denying reads was rejected there: scenarios need capture dates and content, and failed files are retried during the measurement.

| Record of such a file | Checkpoint | Per file |
|---|---|---|
| None | 89.5 MB | |
| With the digest, if it has at most 4 MiB | 101.2 MB | 32 B |
| **Without it, until the samples match** | 93.0 MB | 9.7 B |

A small copy with another name and mtime is therefore read twice. One with an equal name or mtime is still confirmed in one round.

A fingerprint without a digest cannot verify a renamed file, so the comparer gave such a file a new content version. For 368,000 files that would invalidate pins after a plain rename, and on exFAT at each start.
It now waits until another file has its samples, name or mtime.

Three runs in one process with 2 cores:

| Step | ms |
|---|---|
| Nomination of all files | 1,284, 866, 776 |
| Selecting the probable copies among them | 342, 306, 323 |
| `du` with its uncompared files; the first run also derives the groups | 4,769, 1,047, 1,093 |
| The count of uncompared files in `duplicates` | 872, 782, 806 |
| Those of `whereis` | 53, 40, 33 |

Nomination used to accept collisions of its 33-bit hashes. A report would count those files as uncompared for ever, so equal hashes are now checked.
The time of a verification is the timestamp of its revision, and costs no byte.

## Hard links before their comparison

**Problem.** `du` learned of hard links from fingerprints, which wait for the end of a scan and for a read of each link. Meanwhile a backup of 30 linked snapshots counted 30 times.

| Option | Result |
|---|---|
| The comparer records inodes before it reads | It never runs during a scan, so the total is still wrong then |
| A record for each file whose link count exceeds 1 | A listing on Windows has no link count, and a package store's links to files in no volume would each cost 8 incompressible bytes |
| **The commit looks each new inode up in the device's baselines** | Chosen. Each further link gets `link_group`, the ID of the first. A file without links costs one lookup per volume and no record |

A link that is replaced by a copy gets a new group, the first one too. Fingerprints still decide for compared files, so a group that a restore has outdated ends with the comparison.
Without birth times, an equal identity on another mount may be a coincidence, so only volumes on the same mount are searched. Test: `HardLinkUsageTest`.

Links that no commit saw together had no common group: 0.3.0 scanned them, or their volumes were attached at different times. After the first full scan of each start, `LinkGroupMerger` looks every baseline up, and reads the status only of files whose links differ in group.
Giving each file the group of its first link was rejected, because three volumes can each choose another. Whole groups are merged into the least ID instead.

**No fix can exist** for a link to a file that only another device has scanned, while that device is off or cut off. Once both run, the comparison ends it. In one history `b` is a link of `a`; in the other it is a `cp -p` with a link in no volume.
The scanner of `b` has no path to `a`, and reads the same status in both. The record of `a` was written while it had one name, and is equal too. Only the inode of every file, on every device, would tell them apart, and no record of 0.3.0 has it.
`du` counts both and reports them as uncompared, as for any other shared storage (`HardLinkUsageTest.linkToAFileOfAnotherDeviceIsUncomparedUntilBothHaveComparedIt`).

## Separate storage

- **Overlays.** A file without an accessible layer was separate unless its handle named a lower layer, and Linux before 6.6 has no handle. It is now separate only if the handle names the upper layer.
  Never counting an overlay was rejected: a copied-up file and its lower file are two copies, which three cases require.
- **No birth times.** Equal inode numbers were a coincidence only between whole disks. A volume now records the first volume on its block device, so directories of two drives are separate, and hard links on one are not.
- **Drives that are never attached at once.** Each volume without birth times records the UUID of its file system, and different UUIDs are separate storage. `f_fsid` alone was rejected: it is 0 under ntfs-3g, and a device number on XFS.
  ext4 derives it from the UUID, and udev's database has the UUID of any other; both are folded alike, so a disk has one serial on every host. The creation time of an NTFS root was rejected because a copying tool can set it,
  and a false difference would count one disk twice. 
- **ntfs-3g without udev,** as in a container. `$Boot` has the serial, but a container that is given one directory cannot open it. The attribute `system.ntfs_crtime` has each file's birth time.
  Putting that into the inode hash would make a hard link differ from its fingerprint of 0.3.0, and count twice. It is therefore a property of its own, which only separates: equal hashes with different birth times are a coincidence.
  Files that were compared before get it at the next start, without being read. It costs a record per compared file on such a drive (`cases/content/rotated_ntfs_drives_without_udev_share_storage.py`).
- **No fix can exist** for a driver that gives neither a UUID nor a birth time. In one history the second drive is new, and its copies got the first drive's inode numbers. In the other it is the first drive, whose marker was deleted and whose files got a `chmod`.
  Every attribute is equal in both, and the second must count once (`ReportTest.equalInexactInodesAreSeparateWithDifferentBirthTimes`, last row).

## Writes through hard links

The sweep after an unseen name now also visits files that were never hashed, in the part of its 20 ms that the hashed ones leave.

**No fix can exist for a link that is in no watched directory.** Take two histories: in one a program creates such a link and writes through it, and in the other nothing happens.
inotify reports the link and the write only to that directory, and to watches on the inode itself. Those are limited per user, to fewer than a NAS has files, and a watch on a whole file system needs `CAP_SYS_ADMIN`.
So the owner observes the same in both until it reads the status of that very file, and any other device until it hears from the owner. Reports answer offline, and must call the file a copy in the second history.
Polling shortens that interval and cannot close it. The defined outcome is a copy with a date, until a full scan, a read or `--verify`: `cases/content/write_through_unindexed_link_keeps_copy.py`.

## The tree digest

Each host of an exFAT drive withdraws its fingerprints and records them again, so the last host always has revisions that the other lacks. `tree_digest` now covers fingerprints by value.
The sum that peers and checkpoints check still covers every ID, so it detects the same damage.
