# When the JIT compiles

**Problem.** The compilers took 41% of a phone's start and 40% of a first scan, and yet the code of a single edit was still interpreted after hundreds of edits.

**Cause.** With profiles in the AOT cache, HotSpot ignores its usual thresholds. A method that was compiled in the training goes to C1 (tier 2, without profiling) at the interpreter's
first notification, and to C2 at tier 2's first notification: after 128 and 2,048 calls. So C2 compiled every trained method that a start or a burst merely touched. Edits through the
API, `stat` by ID and saves were not in the training at all.

All runs were on reserved cores of a busy virtual machine whose speed drifted by a factor of 2.5 within the hour. Only figures in one row, or in one table where it says so, are comparable.

## C2 later

A phone at 3 million files with two peers, seconds to the first page, alternating:

| Options | Three starts | C2's CPU time, s |
|---|---|---|
| As released | 2.25, 2.26, 2.22 | 1.13 |
| C1 only; rejected, since a scan with dates then takes 4.4–4.8 s against 3.6–3.8 | 1.68, 1.74, 1.57 | 0 |
| **C2 after 65,536 calls**; we ship 32,768 | 1.62, 1.69, 1.57 | 0.46 |
| Transparent huge pages; rejected | 2.26, 2.37, 2.43 | 1.10 |

131,072 calls gained nothing more at a start, and `SkipTier2IfPossible` made a scan slower (2.40 and 2.77 s against 2.25 and 2.13).
Wrong guess: that a first scan would gain as much. It took 2.31 and 2.16 s against 2.11 and 2.27, because what C2 saves is spent in slower tier-2 code.

## C1 sooner, and more training

200 edits between two new devices, 15 ms apart, from a Python client; two runs each:

| | Median of the first 20, ms | Median, ms | A save's median, ms |
|---|---|---|---|
| As released | 14.2, 12.1 | 9.5, 8.4 | 12.6, 10.9 |
| Edits and saves in the training, C1 after 8 calls | 8.6, 9.6 | 5.2, 4.8 | 8.0, 8.2 |
| The same after 2 calls | 7.9, 8.1 | 4.9, 5.2 | 6.6, 9.1 |

In an earlier series without that training, C1 after 8 calls alone took the median from 8.5 and 8.3 ms to 7.1 and 6.9, and `AOTCompileEagerly` to 6.7 and 6.2, for 1.8 s more of compilation at each start.
A phone's start took 1.46–1.54 s with 128 calls, 1.49–1.63 with 8 and 1.67–1.84 with 2, and 8 calls cost a scan 0.3 s of CPU time. We first chose 32, with a lower tier-3 threshold in the training.
A first scan then took 0.7 to 1.7 times as long as the release's beside it (median 1.41 of six pairs), and 1.0 to 2.6 times with the default of 128 calls (median 1.23), so we went back to
the defaults for both and kept the training. A process's first 128 edits are about 2 ms slower for that.

## AES-GCM

The JDK's intrinsics apply only in a caller that C2 has compiled, and those callers run once per 16 KB. Three files of 50 MB, read from a peer over loopback by new processes, two runs each:

| | First, s | Second, s | Third, s |
|---|---|---|---|
| As released | 1.57, 1.40 | 1.23, 1.21 | 0.71, 0.85 |
| The new thresholds | 1.43, 1.54 | 0.87, 0.91 | 0.39, 0.40 |
| Thresholds of a hundredth for the whole provider | 0.70, 0.81 | 0.23, 0.25 | 0.23, 0.17 |

Limiting that to the three classes of GCM was no slower (0.82 and 0.83 s for the first file, against 1.06 and 0.98 in the same series).

## What the thresholds do elsewhere

One build, with the new thresholds and with the JDK's, alternating, on 6 cores:

| | New | The JDK's |
|---|---|---|
| `t1 --devices 20 --files 100000 --changes 10000`, first round, s | 1.40, 1.34 | 2.56, 2.22 |
| Its second round, s | 0.76, 0.86 | 1.45, 1.81 |
| `t1 --devices 3 --files 1000000`, first round, s | 0.51, 0.50, 2.96 | 0.89, 1.15, 0.83 |
| Its second round, s | 0.53, 0.52, 1.77 | 0.57, 0.55, 0.66 |
| `t6 --rate 100` after that, a laptop's median in the first round, ms | 0.94, 1.58, 1.86 | 0.98, 10.6, 1.75 |

The whole machine stalled during several of the three-device runs, with either setting (the set-up of the third pair took twice as long as the others), so their tails say nothing. 32 devices on 8 cores were not measured again.

## Less inlining

| `FreqInlineSize`, `InlineSmallCode` | C2's CPU time in a scan with dates | A warm search of 3 million rows |
|---|---|---|
| 100, 1000 | 4.6 s for 500,000 files; 3.9 s for 300,000 | 33–59 ms |
| **100, 500** | 3.1 s for 500,000 | 31–55 ms |
| 50, 500 | 1.1 s for 300,000 | 49–73 ms: rejected |

The searches are those of `ListingBenchmark`, in three simultaneous runs on 2 cores each; its idle pages had a median of 0.84–0.89 ms in all three. The scans are single runs.
