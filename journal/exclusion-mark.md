# Excluding a directory

## Problem

An ignore line deleted the records of a directory, and nothing told that from a deletion on the disk. With two devices, a note and a pin, the other member
listed the private path and the note under `missing`, and kept the bytes in its cache. A shared copy of the file could inherit the note, as after a move.
A phone kept the files of a pin whose path had gone, because they may only have moved.

## Options

These were compared by reading the code; only the last was built.

| Option | Result |
|---|---|
| Delete the cached bytes of every deleted file | Pins keep them on purpose, to supply a file that has changed volume. It does not hide the notes either |
| One mark on the top directory | The tombstone of an unannotated file retains no parent, so a cache cannot tell that the file was below it |
| A special deletion body | No second change for each file, but a body has no free component, and every reader of retained bodies would have to know it |
| A property `excluded` on each entry, written before its deletion | Chosen. It costs a second change for each excluded entry, and no codec changes |

The mark counts only while the entry is deleted, and an ordinary deletion removes it first, so sharing a file again writes no mark.
Readers also walk up through deleted ancestors: an annotated file that was deleted before the exclusion has no mark, but its path is as private.

Giving an excluded entry no edge at all was wrong: one that is shared again without its baseline gets a new ID, and its annotations stayed missing. It now matches at its own path only.

A sweep of the caches is not enough, because a read or a thumbnail in progress stores bytes after it. The release of a lease repeats the test.

The stored tree of a phone has no deleted entries, so the phone sends the IDs of the files that no pin lists, and the device names the excluded ones.

## `volume exclude`

A `.hometreeignore` with `*` inside the directory would follow every rename and copy, but hometree writes only to `.hometree/`. The list is therefore a property of the volume,
which peers return after a restore. A path alone would share the directory again when it is renamed, so the inode identity is stored too.

That was not enough in two histories, both reproduced:

- A lone device that was restored to a state before the command scanned the directory again. Naming the revision in the marker would only make the device wait, and
  `volume accept` would then share the directory. `.hometree/excluded` holds the list itself, with the revision that it reflects. If the replica covers that revision, the property
  decides, so `volume include` works on a disk that has become read-only. Otherwise the two are united.
- Without birth times, a rename shared it again. The inode number alone fails both ways: FAT invents it at each mount, and ext3 reuses it at once. Stopping the volume
  whenever an excluded path is vacant misses `mv Private Old; mkdir Private`. Each full pass now samples seven files of the directory. The sample stays on the disk and in the local store,
  because the property would tell the members names that they never had. Other directories are compared only while the sampled one is not in its place, so a copy stays shared.

What remains is a directory without birth times whose sampled files are all replaced, or most of them along with its inode number, and that is renamed, all between two full passes.
It leaves the same disk as a deletion and an unrelated new directory.

A volume above or below an earlier one inherited the list from the local store, which a reinstallation loses. It now also reads `.hometree/excluded` of each ancestor of its root, and of each directory
in which a listing shows `.hometree`, before it descends. These lists lie on the disk that they describe, so an entry is inherited even if its directory has moved. The cost is that a backup of a whole volume keeps its exclusions too.
`volumeAboveOrBelowOneOfAnEarlierInstallationKeepsItsExclusions` tests that. Of a read-only disk's list, no copy outlasts the household.

## Files deleted before the exclusion

Their bytes stayed in the members' caches. A tombstone has neither parent nor history, so not even the owner can name them. Storing the path with each cache entry would miss
a directory that was renamed since. An exclusion therefore withdraws the bytes of every earlier tombstone. That costs at most a second download of a file that was changing volume.

## The simulator

`AnnotationsSurvive` failed on seeds 2, 16, 34 and 1004. No annotation was lost: the check required every device to list what now only the host lists. At convergence it now
requires each annotation in the union of the devices' lists, and lets an entry differ only if each device that lists it has hosted an ignored directory around it. During a round, a device may omit
only what another device may have excluded in that round, or had withheld at the end of the last.

Fresh seeds then failed about once in 500, in three ways. A file that had left for another volume just before its directory was ignored got the mark, which kept its note from following; only entries that are still on the disk
get it now. A component stayed withheld after its file had been shared again under a new ID and deleted; the member that went last now decides. A file that left while the scanner still took it for excluded had no edge. That is
the rule, since it may be a copy, so the model now expects the annotations of an ignored entry only at the path that it had.

## Exported passwords

The names are patterns in the class of application state. Reading the header of each CSV file would also find a renamed export, but opens files during the crawl and downloads placeholders.
Encrypted vaults were in the first list, and would have vanished at the upgrade from households that sync them on purpose.
The cost of the new patterns to a crawl has not been measured.
