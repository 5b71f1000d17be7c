# Phones store rows instead of rendered listings

## Problem

The device rendered every listing for the phone and cached the chunks on its disk. A sync cost time in proportion to the tree and its rule folders,
failed on a full disk, and left the page unable to name or order an entry with a pending edit.

## Design

- A *block* is a fixed range of 8,192 IDs. The first 1,023 IDs of all streams share 64 blocks, because an old household has thousands of short streams.
- A block has immutable *segments* of rows, one part of derived values (live IDs, folder members, copy counts, display names), and buckets of annotations, which are synced in the same way.
- `POST /v1/offline/delta` states each part's digest and each block's version vector. The response streams, from one snapshot, the parts that differ and the rows that the vector does not cover.
- The page writes its inventory with the values, so resuming is the same request again. The manifest is replaced only after a whole response.
- A row can become visible, or change its local date, without a new revision. Each block therefore has a checksum of its rows; on a mismatch the page fetches that block whole. [An exact rule](phone-delta-storage.md) has since replaced that checksum.
- The page selects one page by comparing keys of 6 bytes at a time, and reads further words only for ties at the page's ends.

## Options that were not built

None of these was measured. [Speed](phone-speed.md) has the measurements of the design, and [rules](phone-rules-offline.md) the searches.

| Option | Why not |
|---|---|
| A manifest, then a request for each part | The device would have to retain snapshots between requests |
| Merging segments on the phone | It needs a second encoder. Requesting from an older segment's vector lets the device merge them |
| Columns only | A page of 200 scattered entries would read every column of 200 blocks. The columns are stored as two values, in which each page of 512 rows can be decoded alone |
| Keeping the old reader for the upgrade | The new service worker downloads the rows while it installs, so the old page works until then |

## What failed

- The first block read the folding table from the store before its transaction had started.
- A loop over `BigInt.asUintN` in the suffix hash crashed the optimizing compiler of Node.js 20 (`RepresentationChangerError`). Masks without a loop do not.
- "Lost and found" was treated as a folder with members. The property test found empty listings there; its rows are now a set of their own.
- Two of 60 random histories found one file fewer in a search. A device matches an inherited display name on every member of a component, and the page had it only for the primary one. It is now a derived value.
- A limited phone's search result lacked its suffix if it clashed with a name outside the folders. The device now sends those rows as a set.

## Known differences from the device

- The page has no earlier versions of a file in its history, so that a change of a file does not resend its annotations.
- Times more than 139,000 years from 1970 are ordered as equal.
