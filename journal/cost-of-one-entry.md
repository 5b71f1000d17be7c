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

## Figures

CPU-seconds of the device, one run each, without AOT caches and including compilation. The machine had 8 cores and a load of 30 to 110, so its wall times say nothing.

| Operation | Usual size | Ten times that |
|---|---|---|
| Deleting 40% of 20,000 or 200,000 sibling directories, while each still read the mount table | 7.0 | 56.0 |
| Scanning and dating 12,000 or 120,000 photos with sidecars | 12.8 | 73.4 |
| `ls -R` of 700 or 7,000 groups | 4.1 | 11.8 |
| 10 `du`, each after an edit, with 10,000 or 100,000 pairs of hard links. Unchanged: each regroups the links | 1.6 | 4.7 |
| Among 200,000 files: 100 uploads; 200 first reads of renamed files; 30 saves; excluding them all | | 7.4; 6.5; 0.8; 10.2 |

| At 2.8 million files, with a heap of 256 MB and no cgroup | Before | After |
|---|---|---|
| Refusing a pin of all photos | 3.2 | 0.2 |
| `conflicts resolve`, among 100,000 | 10.3 | 0.7 |
| `missing` with 100,000 entries, before the filter by the directory's name | Stopped at 160 | 72.4 |
| Its first page of 10,000, with that filter; repeated twice | 11.0 | 7.1; 3.6 and 3.4 |
| `conflicts`; `ls -R` of 100,000 files | | 7.6; 13.5 |

| Allocated or stored bytes, from the tests | Before | After |
|---|---|---|
| A first read among 5,000 files; among 10 | 694 KB; 264 KB | 265 KB; 265 KB |
| A new sidecar among 5,000 photos; among 10 | 11.5 MB; 492 KB | 455 KB; 463 KB |
| 200 revisions of a conflicted note of 16 KB | 100 MB | Under 12.8 MB |

## Not shown

**All four scripts still missed their 60 s** on that machine, where a process got about a fifth of a core. They have not been run on an idle one.
The conflicted notes had not converged after 200 s there, while their control took 52 s and 9.5 CPU-seconds, so a conflict still costs at least four times as much.
Each change still writes the loser and decodes the leaves three times, and those bytes count as garbage, which starts compactions.
