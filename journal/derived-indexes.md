# Derived indexes

**Problem.** `du` walked every file, a search read a few bits of every row, and each start and compaction classified all clutter.

Figures are ranges of three alternating runs of `ColdStartBenchmark` at 3 million files (6 million rows), on 8 processors of an idle machine, in ms. The steps were built together, and each is read from the phase that only it affects.

| Step | Figure | Before | After |
|---|---|---|---|
| Sums of subtrees | `du /Devices`, median | 1,366 to 1,547 | 0.6 to 0.9 |
| | After 8 changes; after 300,000 | 1,518 to 1,576; 1,503 to 1,638 | 56 to 66; 150 to 183 |
| | A device's first | 1,427 to 1,514 | **1,705 to 2,076** |
| Trigrams | `zebra`, without a match | 3.5 to 3.8 | 1.0 to 1.2 |
| | `4711`; `report` | 12 to 14; 11 to 13 | 7.3 to 8.8; 8.5 to 10.7 |
| | `img`, a million matches | 27 to 31 | **31 to 35** |
| Stored clutter | The first request after a start | 918 to 1,046 | 758 to 843 |
| [Rows by their hash](index-integrity.md#rows-and-lines) | 300,000 scattered local changes | 4,106 to 4,202 | 3,647 to 4,028 |
| That, and lines | A cached first page, median | 5.0 to 5.8 | 4.8 to 5.1 |

## One interface

| Option | Verdict |
|---|---|
| Values keyed by record, at a version vector | Not built. Every listing intersects bitmaps of rows, so each start would look up a row per member, which is linear again. Finding the changes after a vector reads the revision of every row |
| **Values keyed as their readers need them, at a row count** | Chosen. A row count stays valid across restarts, the changes are a range of rows, and only a compaction, which is linear anyway, has to map rows |

The former update of clutter compared epochs, which mean nothing to another process. It now looks for changed types among the rows, and compares the stored cuts of cycles and paths of volumes.
Cached rules are not carried over. A compaction follows a third of all records changing, after which a scan is faster than an update, and only the four listings in use are evaluated ahead.
The groups of copies keep their own logs, and a compaction still regroups them.

The layout, from which every such index is derived, cannot be one itself. A start examined every directory and record to find revived directories and cycles; the image now has those few records.
A start still reads every annotation, indexes the log of copies and checks the volume of each directory against it.

## Sums

Storing every directory would take 3 million entries at 30 million files. A directory is stored only if its walk visits 256 rows besides stored subtrees, which bounds both the entries and any walk.
Invalidating the ancestors of a changed file was rejected: one new photo would cause a walk of a directory of a million. A file adds its difference instead, and only a moved directory invalidates.
Shared storage depends on the path, so no sum can include it. Each report corrects for those files one by one.

Reporting the uncompared files needs every file with the size and mtime of a changed one, which is still a parallel scan of the sizes. That is the time after 8 changes, and it grows with the tree.
A binary search in each segment's order by size would win below about 25 changes (estimated), and was not built. A device that never runs `du` maintains none of this.

## Trigrams

| Option | Bytes per row | Verdict |
|---|---|---|
| A list of rows per trigram | About 26 (estimated) | Not built: a third more index |
| A longer signature per row | 8 more | Not built: it still reads bits of every row |
| **A bitmap of 64-row words per bucket of trigrams** | 4 | Chosen. Neighbours share most trigrams, and the signatures still filter the rows of a word that passes |

Skipping needed every operand of a word to say where it cannot match, so the sets of tagged files and of files below matching directories became sparse too.
