# Making real phones catch up

`./hometree bench-phones` made all figures: 3 million files, 200 rule folders, a NAS on two cores, and Chromium with a quarter of one core for all its processes, at 20 Mbit/s.
Unless an idle machine is named, other work kept the 32 cores at load averages of 40 to 125. [The design](phone-records.md) is described separately.

## Against 0.3.0

On an idle machine with 32 cores, with six phones and the two versions in turn, three successive backlogs took 77, 79 and 105 s against 10.1, 11.5 and 12.4 s.
The two first syncs ran at once, on separate cores: 102 s against 57 s. After the last round, 1,314 pages of the six stored trees equalled the NAS's; the older version's were not compared.
[Phones](../docs/performance.md#phones-with-open-pages) has the other figures of that run. Earlier, on the busy machine:

| | 0.3.0 | Rows |
|---|---|---|
| Successive backlogs, one phone | 67, 158 and 98 s; 28 to 62 MB; 85 to 142 CPU-seconds on the NAS | 10.1, 11.0 and 13.3 s; 4.2 to 5.5 MB; 9 to 14 CPU-seconds |
| Six phones | 149 s, once, as the fourth backlog | 11.7 to 15.1 s in five |
| First sync, one phone | 90 s, 126 MB | 45 s, 44 MB |
| A tag, one phone | 1.9 to 4.0 s; 121 s after a restart | 0.25, 0.28 and 1.5 s; 4.5 s after a restart, and 15 s with 270,000 tags |

The two did not alternate: they ran at overlapping times on different cores. The older NAS kept its disk, and had little to hash. The older page's offline search failed the comparison with the NAS, so it has no offline figures.
With a whole core for each browser, six phones took 8.7 to 14.5 s for a backlog and 34 s for a first sync, but at load averages of 150 to 175, so that says little.
Offline, with a whole core, the first page took 1.2 s, 2 million photos 0.4 to 1.1 s, and a search 2.1 to 2.4 s.

## The roofline

| Stage of a backlog of 300,000 changes | Least time | Measured at the end |
|---|---|---|
| The NAS applies it | 1 s, measured | 1 to 2 s |
| The NAS derives 200 blocks and 200 folders | 0.3 s, at 100 ns for each row of a touched block, on two cores | About 2.5 s |
| The link carries 4.2 MB | 1.7 s | Overlaps with the phone |
| The phone: TLS and inflating | 0.22 CPU-seconds, measured, so 0.9 s | The same |
| The phone: storing 18 MB in IndexedDB | 0.3 CPU-seconds at 16 ns a byte, so 1.2 s | 2.4 to 3.4 s for the browser process alone |
| The phone: decoding, and the page's other work | About 0.2 CPU-seconds, so 0.8 s | 5 to 6 s |

So about 4.5 s is the limit with IndexedDB under this quota, and the phone's CPU is the bottleneck, not the link. A worker would not help, because the quota covers all threads.

## What each change gained

The intermediate runs were single, on one growing household, without the launcher's AOT cache. Their profiles say more than their wall times.

| Change | Gain by itself |
|---|---|
| Rows instead of rendered listings, as first written | Backlog: 56 s and 7.8 MB, against 67 s and 28 MB for the first backlog of the release. The first sync became slower: 124 s against 90 s |
| Seven values for a block instead of 25, and the device's own columns instead of arrays of doubles | First sync: the browser process from 14.8 to 5.9 CPU-seconds, storage from 220 to 126 MB. Backlog: that process from 5.4 to 2.3 |
| Annotations for each entry, in binary, instead of whole parts in JSON | In the same run as the previous change: 7.8 to 6.5 MB, although there were twice as many annotations |
| The edits of a backlog are read once for all rules | Rule updates from 20 to 4 CPU-seconds. Each rule had followed the components of 54,000 files, and then discarded the result as too large |
| A rule skips the tags that it cannot match | From 4 to 0.7 CPU-seconds |
| Frames are compressed once, as independent DEFLATE blocks | Six phones cost the NAS 11 to 13 CPU-seconds, and one phone 9 to 14 |
| A delta waits for an arriving backlog; blocks are derived in parallel | Not measured alone. With a fresh household and the AOT cache, the backlog went from 30 to 10 s |
| Each text of an entry's annotations once | Bytes of the first three backlogs from 4.2, 4.6 and 5.5 MB to 4.1, 4.2 and 4.7 MB |
| No reload of a listing before its sync, and no pause after a slow one | Not measured alone |

## Storage in Chromium

CPU time of all processes for 100 MB, from `experiments/browser-storage/storage.mjs`:

| | Write | Read | 500 scattered pieces of 20 KB |
|---|---|---|---|
| IndexedDB, values of 20 KB | 2.4 s | 1.2 s | 0.12 s |
| IndexedDB, values of 500 KB | 1.6 s | 0.48 s | |
| IndexedDB, blobs of 4 MB | 0.8 s | 0.26 s | 0.41 s |
| Origin private file system, streams | 0.8 s | 0.33 s | 0.49 s |
| The same, synchronous handles in a worker | 0.19 s | 0.19 s | 0.11 s |

Synchronous handles are the next step: they would take most of the browser process's share out of every figure. They were not built, because they exclude other tabs while open,
a service worker cannot use them for the upgrade, and they need a second commit protocol beside the manifest. WebKit's private sessions refuse blobs in IndexedDB.

## Wrong guesses

- The link was expected to be the limit. Under a quota on the whole browser, signing in and showing an empty page already takes 5 to 8 s.
- The busy machine was expected to inflate the figures. On an idle one, the backlog was only a tenth faster, and the first sync and single tags were slower.
- Small pages of rows were expected to make listings cheap. Each value costs 0.5 ms to write and 0.2 ms to read, whatever its size.
- Verifying the index once for all new rules would have saved 11 s after a restart. Verification by block made it unnecessary before it was committed.
- The first benchmark runs shared two cores with a run of the release, and later ones with the NAS's search for copies, which takes an hour on generated files.

## What remains

- A request right after a restart or a compaction derives every block and folder, which takes seconds. [A background job](phone-delta-streaming.md) spares later ones.
- The first tag after a backlog took 9.7 and 13 s in two runs. A compaction is the likely cause; that was not confirmed.
- A search decodes every name, and a large folder reads its whole sort column and its name hashes. [Both now have indexes](phone-offline-reads.md).
- An entry's annotations are sent whole, so each further tag on the same file costs more.

## Packs, trigrams and idle work

Profiles of one phone with 3 million files, at load averages of 35 to 125, chose these changes.

| Finding | Change |
|---|---|
| A first sync wrote 2,800 values, and `put` had 46% of the busy samples. IndexedDB gives each value over 64 KB a file and an fsync | The values of one name in a large write share *packs* of 512 KB |
| The header's dot pulsed while a device was busy, so the page composited frames during every backlog | A static ring. The GPU process went from 1.2 to 0.04 CPU-seconds in a backlog |
| A search decoded all names | Each page of 512 names has a filter of 4,096 bits of its trigrams. It costs one byte a row, and 4% of a first sync. Building the text went from 542 to 142 samples for two searches |
| A tag cost dozens of transactions, and requests for the sidebar and details that a phone does not show | Those load once they are displayed. The manifest is cached between polls, and replaced parts are deleted 2 s later. Not measured alone |
| Every request woke the service worker | Static routes, where the browser has them. Not measured alone |

Together, on an idle machine, with a million files, 100,000 changes and two phones, in three alternating runs against `0e4c89e8`. The household grew with each run, and the older version ran first.

| | Before | After |
|---|---|---|
| A tag, except the first | 0.61 to 1.9 s | 0.25 to 0.50 s |
| The first tag after a backlog; after a restart | 2.3 to 8.5 s; 4.3 to 5.5 s | 2.8 to 5.4 s; 3.6 to 8.5 s |
| Offline: a search | 3.1 to 4.3 s | 1.3 to 2.6 s |
| Offline: all photos by name | 2.3 to 2.6 s | 1.2 to 2.0 s |
| Offline: the start | 4.9 to 6.1 s | 4.3 to 5.6 s |
| Backlog | 6.7, 8.7 and 10.1 s | 5.8, 6.8 and 9.3 s |
| First sync | 27, 30 and 32 s | 28, 26 and 33 s |

The ranges of the last three overlap. A first sync gained nothing: the browser process saves what the trigrams and the copy into a pack cost the renderer.

A pack is rewritten once half of it is unused, and on a limited phone once any of it is, so that an entry which has left its folders does not stay.

CPU time of all of Chromium's processes for 48 MB, at a load average of 33:

| Values in IndexedDB | Write | Read |
|---|---|---|
| Buffers of 50 KB | 1.5 s | 0.82 s |
| Buffers of 100 KB, as before | 2.6 s | 1.0 s |
| **Buffers of 500 KB** | 1.1 s | 0.49 s |
| Buffers of 2 MB | 0.97 s | 0.45 s |
| Blobs of 4 MB, read in slices of 500 KB | 0.76 s | 0.42 to 0.50 s |

| Option | Result |
|---|---|
| One blob for each write, with a slice for each group of adjacent values | Built. The browser process of a first sync went from 11.3 to 5.1 CPU-seconds. But scans request a few values at a time, and slices took 30% of the busy samples of the offline reads. A blob is not compressed, so the tree grew from 115 to 190 MB |
| The same, read in cached windows of 512 KB | Built. The folder of all photos took 13 s instead of 7.7 s |
| Synchronous handles in a worker | Not built. WebKitGTK has no origin private file system, so both stores would have to exist |
| The Cache API | Not built. It has no fsync, and no transaction with the inventory |
| Storing frames undecoded | Not built. The page must check each block's checksum before it publishes, because offline it cannot fetch the block again |

**The roofline of offline reads.** IndexedDB reads at 10 ns a byte, which is 40 ns under the quota. The first page of 2 million photos needs their name hashes (24 MB), their sort keys and 200 scattered rows, so it cannot take under about 2 s with this store.
The goal of 0.3 s needs stored first pages, or synchronous handles.

**Wrong guess.** Decoding was expected to be the largest part of a sync. It was half as large as `put`.
