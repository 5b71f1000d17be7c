# Compacting the index by copying its columns

**Problem.** Replaced rows were removed by a rebuild: write a checkpoint, then decode it into a second index.

- It held the storage lock throughout, and its last step read the whole log on the apply thread, under that lock. That is the
  likeliest cause of a restored phone that answered nothing for 32 s; we did not reproduce the stall.
- Bulk traffic cancelled it and all of its work was lost, so backlogs that followed each other kept their replaced rows.
- It renumbered rows arbitrarily. Every listing was sorted again, on a phone only after the swap.
- It doubled the index on disk: 186 to 190 bytes per file after the first crawl, where T11 allows 140.

## Design

`IndexCompaction` copies the current rows in their order, 4,096 at a time, and folds each chain of replaced rows into the
history of its successor. The copy shares the catalog (record keys and three link arrays, 16 MB at 3 million files). `RowMapping` is a
bitmap with ranks, so a sorted order is renumbered in one pass (`CacheCopier`). The copy can be suspended after any batch.

| Option | Outcome |
|---|---|
| Suspend for at most 30 s | The second table stayed on disk through two more backlogs, at 200 bytes per file. Now 10 s |
| Compact before a due checkpoint | Peak of 200 bytes per file: the untrimmed log and both checkpoints coexist with both tables. **Checkpoint first: 179** (one run each) |
| Prefetch the replaced rows 64 at a time, column by column | No gain: 6.2–6.8 s of CPU time against 5.6–6.5 s for 6.6 million rows, on a busy machine. Removed |
| Cancelled checkpoints retry after 5 s of quiet, as before | Each swept the whole index through a phone's page cache, for nothing. The quiet period now doubles, up to 40 s. Not measured alone |

Two thirds of the copy's time go to history: edits arrive in no row order, and each reads 13 columns of a scattered row.

## Measurements

After the first crawl of 3 million files, a capped phone compacts in 8.6 s, preparing the tree included, while it also sorts and warms up
(`bench t11 --devices 3 --enforce-phone-memory`, one run on a busy machine). It then stays at 96 bytes per file.

The listing latency in the seconds after a crawl, old and new alternating three times, showed nothing: other work stalled the shared disk, and
the p99 of one version varied between 12 ms and 2.6 s.

## Still open

**The peak is 179 bytes per file**, and up to 210 while backlogs keep the log from being trimmed. It lasts for the copy and until the old
table's cursors expire, 30 to 50 s more. No trigger can reach 140: two tables without any replaced row (223 and 207 MB) and the store (35 MB) are 155.

| Not built | Why |
|---|---|
| The old table forwards each column to its copy, and frees it | About 135 bytes per file by estimate, but a branch in every column read on every device |
| Compacting one segment at a time, sharing the other pages | Each step is a new table, whose cursors retain its segment for 30 s |
| Dropping the old table before building the new one | Reads would stop for seconds |
