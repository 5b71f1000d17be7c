# Ageing: what grows with the years

Every process run that writes starts a stream, so 14 devices that restart daily have 25,000 streams after five years. Tokens were
compressed from the start. The code behind them was not, and no test had more than a few dozen streams.

`./hometree bench t14` ages real stores in virtual time and then measures real processes on them. The figures of the next two sections are from
`--files 200000`, on a shared 32-core machine at load averages of 85 to 170. Bytes and counts are reliable. Times are
not: they are single runs, and old and new were not alternated.

## What was proportional to the streams

The benchmark showed slow edits and a large store. The causes were found by reading and fixed in one commit, so their separate gains are unknown.

| Where | Cost | Now |
|---|---|---|
| Each commit | Sorted all streams to compress the vector, and copied their positions | `StreamPositions` maintains the compressed vector; positions are copy-on-write pages |
| Status, 4 times a second | Expanded, sorted and intersected a full vector per peer | `PeerVector` keeps both forms and walks only what differs |
| Each message to a new device | Visited every missing stream | 128 streams in rotation; all of them once per tick |
| Ordering queued batches | One pass over all streams per link of a chain | A blocked stream waits for the stream that it needs |
| The manifest | Each chunk listed every stream that it mentions: by estimate over the 8 MiB frame limit at 3 million files | One entry per chain of streams |
| The heap | A 2 KB page per stream that created a file: 50 MB at 25,000 | The first page grows with use |
| The log kept for an absent member | Up to 32 MiB, and replayed by a new phone with one request per stream | At most the checkpoint's size and 1,024 streams |

A wrong guess: that a state transfer rewrote the manifest with each chunk. It is stored once.

| | Before (1395fd6), fresh | Before, 1 year | After, fresh | After, 1 year | After, 5 years |
|---|---|---|---|---|---|
| Streams | 6 | 5,118 | 6 | 5,118 | 25,560 |
| CPU per edit on the writer | 2.8 ms | 7.7 ms | 3.0 ms | 2.5 ms | 3.1 ms |
| Edit acknowledged, median | 2.6 ms | 6.1 ms | 3.4 ms | 2.0 ms | 3.1 ms |
| Edit visible on a peer, median | 5.2 ms | 10.9 ms | 6.6 ms | 3.9 ms | 6.1 ms |
| Session token, characters | 54 | 63 | 54 | 63 | 87 |
| Store | 4.3 MB | 9.4 MB | 2.4 MB | 4.1 MB | 7.9 MB |
| New phone | 3.4 s | 4.5 s | 9.4, 1.6, 2.7 s | 3.6 s | 6.9, 9.0, 8.6 s |
| New phone, wire bytes | 2.4 MB | 4.3 MB | 2.3 MB | 4.5 MB | 11 MB |

The token grows with the devices that have written; the five-year run had retired three phones by then. The 9.4 s is unexplained: a
second benchmark that ran at the same time took 9.6 s in the same round, which suggests a stall of the machine.

## History levels off

| Year | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Revisions per note in conflict, mean | 46.6 | 50 | 50 | 50 | 50 |
| Leaves per note, maximum | 18 | 18 | 18 | 18 | 18 |
| Revisions per file, maximum | 5 | 5 | 5 | 5 | 5 |
| Revisions per file, mean | 1.07 | 1.10 | 1.13 | 1.16 | 1.18 |
| Store, from 1.9 MB | 3.7 | 4.7 | 5.7 | 6.6 | 7.4 |

## Bytes and time at the reference size

With the changes above, five years still multiplied the store by 3.3 and the new phone's time by 3.1 at 200,000 files, and by 3.2
and 3.7 at 3 million. The limit is 2. The guess had been that churn, not streams, made most of it, and that little could be done. The
breakdown showed otherwise: a third of the checkpoint was the chunks' stream tables and timestamps coded against unrelated records.

The aged checkpoint has 4.6 million records: 1.8 million original files, 1.2 million replacements, 1.5 million tombstones and the
directories, with 0.6 million revisions of history. The same records in both encodings, in MB:

| Part | Before | After | Change |
|---|---|---|---|
| The chunks' stream tables | 17.0 | 0 | An ID is one ordinal in the manifest's table |
| Timestamps | 11.2 | 0.01 | Coded against the stream's base timestamp; see the caveat below |
| Manifest | 1.1 | 0.4 | Headers as chains: 15 bytes per stream in place of 43 |
| IDs, containers, sizes and mtimes | 35.1 | 27.6 | Magnitude byte and raw low bits in place of varints; an edit is coded against the version that it changed, and a recent mtime against the timestamp |
| Name lengths and flags | 4.8 | 4.0 | Separate columns; an index among the distinct flags |
| Names | 14.0 | 14.0 | |
| Total | 83.2 | 46.0 | |

A tombstone takes about 3 bytes, or under 6 with a timestamp of its own. Fresh checkpoints shrank too, mostly through the number coding:
a new phone receives 9.97 bytes per file in place of 11.03 (`bench t4 --devices 2`). Decoding costs the same on a fresh checkpoint,
and about 15% more on the aged one, whose lookups in the stream table miss the cache; those runs varied by more than that.

Higher zstd levels were not worth their time. At 200,000 files, level 3 gives 3,129 KB; levels 6, 9 and 15 give 3,102, 3,059 and 2,978 KB.

| Other cost | Now |
|---|---|
| Up to 1,024 streams of log (about 4 MB) were kept for a member that needed a state transfer anyway | Such a member is not waited for |
| Headers came 64 per round trip, 34 bytes each, from every peer | 16 at first, then up to 8,192 per chain from one peer at a time, 10 bytes each. The other peers keep sending 16, so no timeout is needed |
| A stream that one holder had trimmed went to the back of 25,000 turns, so the transfer began only after every stream was requested | It keeps its turn |
| The downloader visited every missing stream ten times a second, and the status twice per peer four times a second | Streams that the transfer supplies have no turns, and peers with equal vectors are counted once |
| The index found a stream through a cache of 64 entries and a map with boxed keys | An open-addressing table |

The last two rows together cut the apply thread's CPU time on a new phone from 1.85 to 1.07 s at 200,000 files, in one profile each; its
time went from 4.4 to 4.9 s to 3.3 to 4.7 s. The other rows were not timed alone.

`bench t14` at 3 million files, on one 8-core virtual machine, with every listing verified. The machine's speed drifted by half between runs,
so compare times only within a row.

| Build | Store, MB | State directory, MB | New phone, s (three rounds) | Wire, MB |
|---|---|---|---|---|
| 0a26d8e | 27.5 to 87.5: **3.18** | The store; no stored index | 6.3, 7.5, 6.6 to 26.1, 23.9, 24.5: **3.73** | 27.5 to 91.1 |
| Without the last two rows above | 26.2 to 50.2: 1.92 | 180 to 354: 1.97 | 9.5, 9.4, 8.8 to 18.2, 16.1, 17.5: 1.86 | 26.1 to 50.5 |
| 9263303 | 26.2 to 50.2: **1.92** | 180 to 354: **1.97** | 5.9, 6.7, 6.7 to 10.7, 11.7, 10.8: **1.60** | 26.1 to 50.5 |

At 200,000 files, where the streams weigh more, the middle build gave 1.93 for the store, 2.08 for the state directory and 1.96 for the phone.
The aged phone peaks at 610 to 640 MiB resident without a memory limit, against 400 MiB fresh.

A side effect: the smaller batches changed the timing of `slowSenderUploadsItsBacklogAboutOnce`, and the laptop uploaded 1.67 copies. A
receiver behind a busy relay tried the origin, found it as slow, and stayed with it. It now returns to the relay.

## Limits of these figures

- **The benchmark writes each stream in one commit**, so all its revisions have one timestamp. With a commit per change, spread over the
  stream's 3.4 hours, the same checkpoint takes 55.4 MB, or 53.0 MB if files are recorded within 2 s of their save. The store would then
  be 2.2 to 2.3 times the fresh one. That is information, 3 bytes per change, which only coarser timestamps could remove.
- The state directory is measured just after its index was rebuilt. Between rebuilds it can also hold replaced rows, up to a third of the records.
- The stored index takes 66 bytes per record, tombstones included, because a block of 256 rows is as wide as its most distant values.
- Tombstones never expire, so the ratios keep rising: the store gains 3.1 MB a year, and passes twice its fresh size in the sixth.
- A replacement lands in a random directory, which compresses worse than real additions would.
- Ten years at 200,000 files, shortly after `9a33ddc5`, took the store from 2.36 to 5.39 MB: 2.29 times. It was 1.96 times after six.

## Why 1.5 times is out of reach

After ten years at 200,000 files the store has 5.41 MB against 2.36 fresh, so the target allows 3.54. [`experiments/checkpoint-parts`](../experiments/checkpoint-parts) encodes its checkpoint again without the parts that could expire:

| Chunks | MB | With the manifest's 0.71 MB, times the fresh store |
|---|---|---|
| All records | 4.34 | 2.1 |
| Without 200,000 tombstones | 3.76 | 1.9 |
| Without history | 4.05 | 2.0 |
| Without both | 3.47 | 1.8 |

Forgetting every deletion would thus gain a ninth, and need [another winner rule](stored-index.md#deleted-files) while a member that never returns can still contradict one. It was not built, so the simulator had nothing to prove.
The roofline is the live records themselves: their IDs come from 51,000 streams and no longer form runs, and those streams are the manifest. Only renumbering records could shrink that, and IDs are what annotations and phones refer to.
