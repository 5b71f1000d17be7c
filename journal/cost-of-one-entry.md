# The cost of one entry

**Problem.** Four scripts of the test of limits missed the 60 s, and the [memory sweep](bounded-memory.md) left commands working after 75 s. In each, one item cost as much as its directory, its history or the whole tree.

## Options

Only the chosen ones were built.

| For | Option | Verdict |
|---|---|---|
| A name or a sidecar | A name index in the table | Every device would pay for every file, though only an owner's large directories need it |
| | Keep a `KnownEntries` between passes | It describes one snapshot, and each examined name makes the next |
| | One key for a photo and its sidecars, such as the name up to its first dot | `photo (1).jpg` to `photo (99999).jpg` would share it |
| | **`ChildLookup`**: sorted hashes of a directory of 512 entries or more, extended by later rows | Chosen. Smaller directories are read whole, as before |
| A conflicted record | Merge a commit's changes of one record | It gains nothing once the changes spread over more records than a commit holds |
| | **Rows with only the leaves** | Chosen. The loser is still written with each change |
| Deleted directories | All of a directory's deletions in one batch | The scanner's thread would not be free for seconds |
| | **One listing for a pass, and none after a notified deletion** | Chosen. Without notifications, a parent that keeps changing is still listed for each batch |
| Suggestions | Rank all missing entries once for a cursor | 3 KB for each entry, which is 300 MB for 100,000 |
| | **A cheaper scan for each page** | Chosen |
