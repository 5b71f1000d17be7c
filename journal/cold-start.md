# What a start costs a phone

**Problem.** At 3 million files, the first rule folder after a start waited about 5 s for the groups of copies. The device then evaluated and sorted every folder,
and sent itself 1,000 requests, five of whose six rules were those of benchmark T7.

**Method.** `ColdStartBenchmark`: 3 million files, a million of them copies, and 200 rule folders; 2 cores, 256 MB, no AOT cache, no HTTP. The machine's load was
30 to 55 on 32 cores, and equal runs differed by up to 1.7 times, so only large differences mean something.

| | Before, 4 runs | Stored groups, no prewarming, 4 runs | Also batched reads, 3 runs |
|---|---|---|---|
| First rule folder, s | 4.5 to 7.4 | 1.4 to 2.6 | 1.4 to 2.0 |
| CPU time of the start and 50 pages, s | 21 to 27 | 10.7 to 13.6 | 9.4 to 12.4 |
| Median first page of a further folder, ms | 28 to 84 | 35 to 57 | 33 to 37 |

The target of 6 CPU-seconds is missed; 2 to 3 s pass before the replica is open.

## Groups in the image

Of 225 profile samples, 98 indexed the fingerprints and 124 grouped them, with no single hot spot, so tuning was not tried. The logs of links and the nodes of the
chains were already append-only, so the image stores their prefixes: 16 bytes per grouped file and 8 per fingerprint. Restoring takes 15 samples.

The stored version may be older than the image; the ordinary update covers the rows between them. That update must know whether a directory has changed its holder,
which an epoch says only within one process. The image therefore has a digest of the directories' holders, and a mismatch regroups everything.
The chains' hash table changes in place. It is rebuilt from their heads when the first compared file changes.

What remains of the first folder is the tree's pass over the rows (63 samples, 16 of them parsing 200 rules), classifying clutter (about 60) and compilation.

## No prewarming

Nearly all of the prewarmer's samples (357 of 361) evaluated rules for folders that nobody had opened. An uncached page was already served by top-K selection, and an order that
is read twice is sorted, so the prewarmer was deleted without a replacement. Sort orders per segment were not built.

The price is paid by a client that reads every order of million-entry listings right after a start. `ListingBenchmark 3000000 1000000` on a phone, one run each, in ms:

| p99 of a page | With prewarming | Without |
|---|---|---|
| First 6 s | 114 | 243 |
| Next 6 s | 41 | 88 |
| Three bursts of 300,000 changes (20 to 105 pages each) | 1,289, 245, 242 | 393, 299, 505 |

In `bench t1 --devices 3` right after a start, the phone's p99 was 45 to 545 ms in six rounds, against 14 to 60 ms in four rounds of 0.1.0. With the other heap options that
[device-memory.md](device-memory.md) tried, one round reached 2.3 s. That difference also includes compared copies, clutter and a household that more rounds had grown. It was not traced.

## No warm-up and no start delay

The AOT training keeps the warm-up's requests, with combinations of keys that no benchmark has. The scanners' delay was an estimate from the row count.
Neither removal was timed alone. By [process-start-up.md](process-start-up.md), about 0.6 CPU-seconds again compete with the first page.

## Batched reads

A profile put most of a new rule's time in reads of single values, each of which finds its page and block again. Filters, the search for clashing names and the
selection among copies now read batches, and directories' names pass the same bulk search as files'. CPU time per warm search in ms, with both versions running at once on the same two cores:

| | Before | After |
|---|---|---|
| `kind:photo` | 78, 88, 87 | 66, 51, 63 |
| `4711` | 123, 100, 81 | 86, 90, 71 |
| `report` | 111, 85, 78 | 95, 83, 66 |
| `img`, a million matches | 176, 217, 178 | 192, 161, 180 |

The wrong guess was that this would halve word searches. Their time is spread evenly over copying names, scanning them, and folding the few that are not ASCII.

## What still grew with the tree

At 30 million files, a start took 5.6 to 7.5 CPU-seconds until its first page, against 3.7 to 4.2 at 3 million. Its profile had four linear parts, which were removed together:

| Work | Now |
|---|---|
| Reading and checking the whole log | A large store reads its tail, and verifies the rest in the background |
| Checking the stored groups of copies against each directory's volume, 1 s | Only against new rows |
| Searching all rows for exclusions | Only if a record has ever had that field |
| Growing the baselines' hash tables step by step | They start at their final size |

A start then took 3.2 to 3.3 CPU-seconds at 30 million files and 2.8 to 3.0 at 3 million, with the first page after 1.7 to 2.2 s and 1.9 s, on 4 cores at a load of 60 to 120.

What remains is fixed. Of the samples, the compilers have 43%, the scanner's baselines 13%, and the main thread 14%: 0.4 s, of which a quarter maps the image and a sixth opens RocksDB.
That and 0.15 s for the first request are the roofline. The rest competes for the cores, which is why a busy machine or two cores miss 1 s.
