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

## Results

Single runs with 5,000 files, through a relay. The last column is the delay of an edit on the same link meanwhile.

| Link | Machine's load | `get` | `rsync` | Edit: median; slowest |
|---|---|---|---|---|
| 100 ms, 20 Mbit/s | 50 | 14.3 s | 13.3 s | 0.07 s; 0.23 s |
| The same | 210 | 101 s | 13.4 s | 0.47 s; 1.2 s |
| 300 ms, 5 Mbit/s, 2% loss | 50 | 63 s | 51 s | 0.49 s; 1.4 s |
| The same | 210 | 161 s | 53 s | 0.34 s; 1.8 s |

On a starved machine, waiting for a processor probably looks like a queue and keeps the window small; that was not profiled.

A pin still fetches four files of a volume at a time, and an archive one.
