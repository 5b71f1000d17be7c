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
