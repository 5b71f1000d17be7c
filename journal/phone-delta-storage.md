# Storing a delta without decoding it

**Problem.** A phone used its whole quota for 10 of the 11 s of [a backlog](where-the-time-goes-phones.md). It decoded every row, derived four indexes, read 6 bytes of each stored row of a touched block to check a checksum, and wrote 18 MB.

## Design

- The device sends the offsets of the pages and shortens constant columns, so the page only splits a frame.
- The indexes of names are a cache: derived when a read needs them, and stored when the page is idle.
- The last values and the manifest are one transaction. An inventory is stored only while a sync is unfinished.
- **An exact rule replaces the rows' checksums.** The device sends each row that has a leaf beyond the phone's vector. A winner can only change if a leaf does, so every other row has the version that it had then.
  The page carries each unsent row's slot over from the block's previous values. If it has none in a retained segment, the row has become visible without a revision, and the block is fetched whole.
  The time zone and the kinds' extensions, on which columns depend too, are a part of their own, whose change discards all segments. Annotations keep their checksums, because no such rule holds for them.

| Option | Why not |
|---|---|
| The device checks against the block's previous version | It has that only for a phone that is nearly current, which a real phone seldom is |
| The device recomputes the old checksum from replaced rows | A compaction removes them |

## What each change gained

Single runs of `bench-phones` on six reserved cores, at load averages of 60 to 200, unless they are marked as replayed: the same responses in a new Chromium, without the page, TLS or a quota.
Equal work varied by a fifth, and changes in one row were not measured apart. "Backlog" is one that follows another.

| Change | Before | After |
|---|---|---|
| The design above. The device reads columns in batches, and annotations without the entry's details. A rule skips a term that no file can match | Backlog 10.5 s, 15 CPU-seconds on the NAS; first sync 46 s | 7.0 s, 7.7 CPU-seconds; 36 s |
| Names and annotations are stored as the device compressed them. The service worker is one module and caches 6 files instead of 190. Requests share the encoding of different blocks | First sync 36 s, 69 MB stored, first byte after 8.5 s; backlog 7.0 s | 28.7 s, 55 MB, 6.3 s; 6.5 s |
| A first, partial response has the rows of new blocks, while the rules are evaluated. The device sends the hashes of annotations | First byte after 2.2 s; backlog 6.5 s | 1.0 s; 5.5 s, and 5% more bytes |
| One buffer for all frames, and a pack's memory is freed at once | Replayed: 0.42 to 0.45 CPU-seconds | 0.40 to 0.44: within the spread |
| A delta waits for the last requested change of a backlog, not for a status that is 250 ms old | In two of three backlogs, phones first got 0.3 MB of a part of it | No such response in the three backlogs that were examined |
| A phone's pause between reloads is at most 250 ms | The first tag after a backlog: 4 to 10 s | 0.38 and 0.54 s, on an idle machine |
| A large sync has the processor before indexes. Replaced parts are deleted without the sync's lock | | Not measured alone |

## Not built

| Option | Why not |
|---|---|
| Synchronous file handles in a worker | They write at 3.5 ns a byte instead of about 23. But WebKitGTK needs a second store, and nothing lets a page sync a new file's directory entry. Storing compressed bytes gained about as much for a sync |
| Storing the numeric columns compressed | They shrink by a fifth, and every sort would inflate them |
| Slots as runs | It would save 1.2 MB of a backlog's write, at the cost of more code for a cold compiler |
| Hashes only for entries with links, copies or conflicts | It would save 0.2 MB, but needs a second exact rule |

## Wrong guesses

- A run of the benchmark seemed to hang. It was slow: 90 s for the household, and five rounds of a minute for each scenario. It does wait for 30 minutes if a kept phone has the page of another format.
- The slow first tag after a backlog was put down to a compaction. Both sides were idle: the listing paused for three times the duration of its slow first load.
- Decoding was expected to be most of a phone's time. Each stored or inflated megabyte costs about 40 ms, in copies and page faults as much as in IndexedDB.
- The first version stored no slots whenever they equalled the ranks. A reader takes that to mean one segment, so a block of appended segments listed wrong entries after a sync of only its values.
  The property test has no such history; a check of real phones with interrupted syncs found it.
