# Many small files over a long path

## Problem

T12 allows 5,000 small files twice the time of `rsync`, and had never been measured. `get` read one file after the other, and each costs a round trip, because its owner confirms the revision.
Through a relay at 100 ms and 20 Mbit/s, 500 files of 0.5 to 20 KB took 73 s, and `rsync` 2.9 s (`experiments/away/measure.py --small-files`).

The limit is the link: 5,000 such files have 26 MB, or 11 s. Filling it takes about 50 files in flight at 100 ms, and 35 at 300 ms and 5 Mbit/s.

## Options

| Option | Verdict |
|---|---|
| Pipelined opens on one stream | The protocol allows them, but each read has its own deadline, holders and restarts, and one lost packet would delay them all. Not built |
| A fixed number of downloads | 48 would queue 1.3 s in front of metadata at 1.5 Mbit/s. Not built |
| **As many downloads as leave the link's queue short** | Chosen. Each is an ordinary read |

`DownloadWindow` grows while the shortest of the last eight response times is within 40 ms of the shortest overall. The shortest, because a lost packet or a new stream delays one response and a queue delays all.
Shrinking at half the rate of growth left a median queue of 127 ms in the simulated link at 1.5 Mbit/s. A reader keeps up to 48 idle streams to an owner instead of 6, since a new one costs three round trips.

A pin still fetches four files of a volume at a time, and an archive one.
