# A crawl on the disk that holds the state

**Problem.** With its state and files on one disk of 200 IOPS and the household in use, the NAS crawled 86 files/s, against 1,600 alone.

`experiments/slow-disk/measure.py` reproduces it: ext4 on an emulated disk with 5 ms per seek and 15 ms per flush, 10 files per cold directory, and two listing threads.
*In use* is 50 edits a second on a peer, one timed edit each way, and 5 saves a second in the crawled volume. Each run lasts 20 s.

## The cause

| Before any change, single runs | Files/s |
|---|---|
| Alone | 820 |
| With the edits only | 766 |
| With the saves only | 267 |
| In use, under `strace` | 23 |

The last run made 175 fsyncs of the log, 47 of the marker and its directory, and 19 of `SYNCED`. Our guess was that those of the peer's edits used up the disk, which the second row refutes.
The run wrote 23 markers and listed about 40 directories: the scanner's thread took **one** finished listing from its queue, then handled the saves that were due, and waited for
five fsyncs. Once that takes longer than the time between saves, the crawl advances by one directory per pass while the listing threads idle.
With free flushes the passes were short enough, and the same load gave 603 against 1,191.
