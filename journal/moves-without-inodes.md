# Moves without inode numbers

## Problem

Three known issues had one cause: the scanner follows moves by inode, and sometimes knows none. exFAT through FUSE numbers the inodes anew at each mount, and a drive's next host or a reinstalled device has no baselines unless the disk holds an inode log.

- A renamed entry got a new ID. Before it was hashed, its annotations were missing or stayed with a file that took its name.
- A number from an earlier mount was believed, so a deleted directory was revived on an unrelated one.

## Options

| Option | Verdict |
|---|---|
| Match deletions and creations afterwards, by edges | Keeps annotations but not IDs, so pins break. A reused name has become a save by then |
| Defer unknown names inside the pass | No second listing, but on a remounted drive every directory is a replacement, which the pass settles one level at a time. No moment exists at which both sides are known |
| Search before the pass, and hand it identities | Chosen. `SizeAndTimeSearch` writes only baselines; the pass follows them with its usual rules for saves, swaps and backups |

The search lists the recorded directories a second time, and only if some record has no usable identity. It lists one directory per step. A read meanwhile compares one file with its record and starts no pass, which would settle directories by name.

The kernel's FAT drivers report birth times, which the identity has instead of the inode number, so it survives a mount. Treating every file system without a ctime alike would have given the ID of an edited photo to the copy that was made first. `FileStatus.hasTransientIdentity` tells the two apart.

## What no rule can decide

Each pair leaves the same names, sizes, mtimes and bytes, and the inode numbers mean nothing. `MovesWithoutInodesTest` pins the outcomes.

| Histories | Outcome |
|---|---|
| A file is renamed and its name reused; or it is copied with its mtime and then edited | The ID follows the size and mtime, except to a backup name |
| A directory is renamed and its name reused; or its files are moved to a new one | The directory's ID stays with the name, and the files keep theirs |
| An empty entry is renamed, or a file is renamed and edited; or it is deleted and another is created | A new ID |
| Two unhashed files of equal size and mtime are renamed one way, or the other way after their contents were created the other way round | New IDs |

## A volume that is added twice

A device whose backup precedes all other members cannot know that a peer holds the volume in a disk's marker, and refusing the disk would also refuse every device that has no peer. The lost ID cannot be reused, since it names a change of a lost stream.
So the disk becomes a new volume, and `ReaddedVolumes` retires the lost one when its records arrive. The evidence is the root's identity, or without birth times the origin that the new volume took from the marker.
