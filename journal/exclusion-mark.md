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
which peers return after a restore. A path alone would share the directory again when it is renamed, so the inode identity is stored too. Without birth times it is not:
invented inode numbers would exclude unrelated directories after a remount.

## Exported passwords

The names are patterns in the class of application state. Reading the header of each CSV file would also find a renamed export, but opens files during the crawl and downloads placeholders.
The cost of the new patterns to a crawl has not been measured.
