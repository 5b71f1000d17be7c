# Threads and heap of requests

**Problem.** 300 downloads that nobody read took all 256 HTTP threads, and no listing was answered for 70 s. On a 256 MB heap, eight requests of 16 MB
or one page of long paths ended the process.

| Option for stalled clients | Verdict (reasoned; only the last was built) |
|---|---|
| Handlers on virtual threads | A disk that spins up blocks its carrier, and a phone has two, which the peer links need |
| Asynchronous downloads | Frees the thread but not the 512 KB of buffers, and leaves uploads, archives and `PROPFIND` blocking |
| **A thread per connection, and reservations of heap** | Chosen. Bytes are the scarce thing, so they bound the requests that run long |

- An open file reserves two runs. Once half of the content share is taken, new ones get 16 KiB runs without read-ahead, so a 256 MB heap admits about 350 downloads instead of 40.
- A body over 4 KiB reserves 16 times its length, and a page 512 bytes per entry. Bodies take at most half of the HTTP share, and pages over 200 entries three eighths.
  One limit for both was a mistake: 300 stalled uploads then delayed a listing with `limit=10000` by over 15 s.
- An estimate over three quarters of its limit is capped there: refusing it would break requests that 0.1.0 accepted, and two such requests cannot run at once.
- A client that stalls with such a reservation is disconnected after 20 s, before the 30 s wait of the others ends.
- Cutting a page at a byte limit would change what `limit` means. Instead paths and conflicts are computed as they are written, and JSON over 128 KiB is streamed.

Medians in ms from a Python client, three alternating runs at a load average near 40:

| | 0.1.0 | Now |
|---|---|---|
| Page of 200 | 2.11, 2.30, 2.10 | 2.29, 1.87, 2.21 |
| Page of 10,000, now chunked | 19.5, 23.1, 18.7 | 24.3, 24.6, 25.3 |
| Local file of 300 MiB | 307, 354, 314 | 350, 289, 355 |

## Stalled uploads

A body reserved its heap after the first 4 KiB, so ten stalled uploads of 100 KB held a phone's whole share, and a stalled bundle held the import lock.
Reserving bytes as they arrive (not built) only moves the limit: a client can stall after 15 MB. A body is now received into an unlinked file first.
On a full disk it is [received into the heap](bugs/large-body-refused-on-full-disk.md).
