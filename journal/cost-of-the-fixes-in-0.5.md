# What the fixes of 0.5.0 cost together

**Problem.** Each fix was timed alone on an overloaded machine, or not at all. Several touch common paths: bounded index walks, a witness for each commit, and the scanner's checks of exclusions and markers.

**Method.** `./hometree bench t1,t6,t9 --devices 5 --files 500000 --changes 100000 --rounds 2 --seconds 3 --scan-files 100000` on an idle machine with 32 cores, three runs of each commit in turn. Every run was verified.

| | `36c0bc8c` | `e719315d` |
|---|---|---|
| Reconnection (`t1`), s | 0.72, 0.60, 0.61 | 0.53, 0.68, 0.54 |
| Scan (`t9`), s | 1.95, 1.97, 1.78 | 1.92, 2.21, 2.02 |
| A small device's page during the warm-up of `t6`, median, ms | 4.9, 3.3, 3.5 | 4.0, 4.3, 3.5 |
| The same, 99th percentile, ms | 40, 42, 48 | 48, 75, 39 |
| Processor time of the whole run, s | 463, 418, 409 | 454, 481, 440 |

**Result.** The ranges overlap. The medians of the scan and of the processor time are 4% and 9% higher, which three runs cannot separate from noise. Phones, backups, uploads and 3 million files were not part of this.
