# Rule matches and blocks in the index image

## Problem

With 3 million files and 200 to 600 rule folders, phones waited 46 to 56 s for a NAS on two cores that had just started, however few changes they lacked. A start kept no matches and no digests,
so the first request evaluated every rule and derived every block. The question for a run at full size was what a start still costs once both are stored, and what it reads.

All figures are from one process that opens a replica and derives a `PartIndex`, without HTTP, phones or an AOT cache, on two cores of a shared 32-core virtual machine unless noted.
The replica has 3 million files in 7 million rows. A third are copies, a third of the others have random names that are not ASCII, and 400 folders have the shapes of `ColdStartBenchmark`, a fifth of them wildcards.
That is harsher than a home: the folders' members take 60 MB, and the blocks' values 72 MB.

## Options

| Option | Result |
|---|---|
| Store each rule's matches with what they depend on: the placement, zone, date, hidden directories and a position in the log of copies | Not built. The placement is a counter of one process, and the log has no identity, so each needs a second, stored form with its own check. The blocks would need a third |
| Store only the digests | Not built. Finding the blocks that differ needs every rule |
| Rewind the started snapshot to the stored rows | Not built. The stored layout and groups of copies may be newer than those rows, and cannot go back |
| **Bring everything up to the image's snapshot, and start from that snapshot** | Chosen. A value is a function of one snapshot and of the build. The start derives that snapshot's state, decodes the values into it, and advances to the log's end as a running device does, so no new check decides whether a value is current. A compaction does the same, and maps the rows |
| The values in the manifest | Not built: 130 MB on the heap, read before the first listing. They are a column with block checksums instead, read by rule and by block, to which an image appends only the values that differ |

A device without paired phones stores only matches that it can update, so that no image or compaction waits for rules that nobody reads.

## Gains

| CPU-seconds (wall seconds) | `a5317254` | Faster folding and blocks alone | With stored values |
|---|---|---|---|
| Opening the replica and the first view | 3.3 to 3.7 (1.9 to 2.4) | | 3.4 to 3.8 (2.3 to 3.3) |
| Rules and the view | 97 to 111 (52 to 58) | 53 to 56 (29) | 3.9 to 4.5 (2.2 to 3.1) |
| All blocks | 20 (10 to 12) | 12, on four cores, one run | 0.02 |
| A start after a kill with 120 random changes: rules, view and blocks | As without changes | | 7.5 (4.0), one run |
| The same with 467,000 | | | 51 to 54 (27 to 30) |
| Rules for a backlog of 467,000 random changes; its delta. One run each | 34; 31 | 28; 28 | |
| A poll after two changes of files, after 20 such polls | 0.18 to 0.20 | 0.16 to 0.17 | |

The first three rows have three runs of the old code, and three or four of the new. All digests of the old and the new code were equal.
With 500,000 files, the stored values alone took rules and blocks from 26.7 to 2.7 CPU-seconds.

- **Folding.** 70% of the scans' samples made strings of names that are not ASCII. `SearchFormTable` converts their bytes with one lookup per character, and now has 29%.
  A stored column of folded names would remove that too, for a second copy of those names; with stored matches, full scans are too rare for it.
- **Blocks.** The three values of a copy share one walk of its group, and neighbors share their texts. A rank is found by a hash instead of a binary search.
- **The table of folding** took about 0.5 s in the first response of each process. Its digest is stored with the blocks.
- **One hidden file** made every rule depend on every group of copies, and 11,700 regrouped rows meant a full scan of each. A rule now depends only on the groups that have a hidden file.
- **Polls** gained little from caching the compiled patterns. No function has a fifth of a poll: 400 rules take about 0.1 ms each, and each changed block 20 ms.

## Costs

| | |
|---|---|
| Disk | 142 MB beside an index of 557 MB, and up to three times that before the column is replaced. The scrubber reads it |
| An image or a stop | 1.6 to 1.7 CPU-seconds instead of 0.6, if everything is up to date. A stop leaves out what is not within 3 s |
| Images | One more, at most every 5 s, after folders' rules were evaluated for a million rows |
| An upgrade | Its first start evaluates everything, because the values name their build |

## Wrong guesses

- Deleting a directory was thought to make every rule start over. Only a deletion without a body does, and a scanner keeps a directory's body: `PartIndexCacheTest.deletedDirectoryNeedsNoRuleEvaluatedAgain` needed no change.
- `RoaringBitmap.bitmapOfUnordered` sorts its argument, but only by container. That scrambled the ranks of blocks with more than 65,536 rows between their ends, which only the full-size run had. `RankTableTest` has it now.

## What stands in the way

| | |
|---|---|
| Reads | A start from a synced image read 453 of 992 MB, with a read-ahead of 8 MB. It reads the dates of the grouped folders' members, and the records of all annotations. Storing the groups would save about a third of the 4 CPU-seconds |
| A large, scattered backlog | It touches every block, and a block is derived whole. Of the rules' time, a third climbs from directories to their volumes, once for each rule, and a quarter selects the preferred copies |
| A start without an image | It still derives all names, groups and matches first |
| Limited phones | Their scope is computed for each snapshot, and their blocks are not stored |
