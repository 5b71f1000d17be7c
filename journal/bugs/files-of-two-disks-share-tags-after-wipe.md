# After a wipe, files of two disks shared their tags

**Found by** `experiments/full-size` on `f1aa1d03`, in its only run on that commit: 22 violations of P1 and 37,634 of P3, of which those that were printed have this cause.

**Symptom.** `d8` was wiped at 16 s and added its volume again. When it tagged `d8-66.slot` at 56.2 s, every device that was examined also listed `d9-66.slot`, whose tag had been removed at 43.7 s, and it left with the other's tag at 71.4 s. The same happened to the numbers 64 and 67. `d8-N.slot` is on the disk of `d7`, and `d9-N.slot` on that of `d8`. All are empty.

**Cause.** An inode identity is a hash of inode number and birth time, which is unique only within one file system. `MatchRound.matchInode` looked up the recorded identity of every deleted or retired entry in every volume of every device. The check fills new images in the same order at the same time, and birth times advance in kernel ticks, so some pairs are equal. Retiring the wiped device made its tagged files sources, and `d7` matched its own files to them. The images of that run were gone, so the equal birth times are inferred; images that are given them show the same symptom. The matcher of 0.4.0 has the same lookup.

Within one device, such a pair also counted as hard links, and could prove a save or refute a match by content.

**Fix.** Each volume with birth times now records `disk_serial`, as those without did. `AttachedDisks.listEntries` and `listLinks` take a volume, and omit the volumes with another serial. That costs one record for each volume.

| Rejected option | Reason |
|---|---|
| `f_fsid` in the identity or in each `inode` record | That of XFS changes with the device number, so a disk that moves would lose its matches. Deleted entries of 0.4.0 would lack it |
| Requiring an equal name | A file that is renamed during a reinstallation has only its inode |
| Refusing a candidate that coexisted with the source | After a wipe, the right candidate also exists before the retirement |

**Remaining.** A volume has no serial if it has nested mounts or no block device, or is not ext4 and udev does not describe it. Its inodes are still compared with all others. `copies:` counts two equal files with such a coincidence as one copy, which errs on the safe side.

**Test.** `cases/identity/equal_inodes_on_two_disks_share_tags.py`.
