# The figures of versions 0.2.0 and 0.3.0

The manual had these until 0.4.0. The targets are those of that time. "Home" is 14 machines with 4 cores on emulated links, and "Local" is `bench --devices 3 --seconds 10` on 8 shared cores. † marks a row that was not verified in every run.

## Targets

| | Scenario | Set-up | Commit | Target | Median (worst) | Met |
|---|---|---|---|---|---|---|
| T1 | A laptop returns silently with 300,000 changes, until the slowest device lists them; 5 rounds | Home | `779a6a9` | TCP + 1.5 s; computers 2.5 s | **3.00 s (3.73)**; TCP + 1.37 s (2.14); computers 1.56 s (2.02) | **In 3 of 5 rounds** |
| | Its interface comes up; 5 rounds, of which the worst is the only cold one | Home | `779a6a9` | TCP + 0.5 s; computers 1.5 s | 2.75 s (4.17); TCP + 1.18 s (2.72); computers 1.82 s (2.84) | **No** |
| | It wakes; 5 rounds | Home | `779a6a9` | The same | 2.60 s (2.81); TCP + 1.05 s (1.22); computers 1.90 s (1.97) | **No** |
| | Silently, with only the NAS and a small device awake; 3 rounds | Home | `779a6a9` | TCP + 1.5 s; computers 2.5 s | 3.18 s (3.57); TCP + 1.79 s (2.11); the NAS 2.31 s (2.46) | **The NAS only** |
| | The slowest of the eleven that then wake | Home | `779a6a9` | TCP + 0.5 s | 4.38 s (4.43) | **No** |
| | Silently, under CUBIC; 5 rounds | Home | `e79d8fc` | TCP + 1.5 s; computers 2.5 s | 2.93 s (3.89); TCP 6.8–8.2 s; computers 1.61 s (2.27) | Yes |
| | After 10 minutes: silently; waking. One cold round each | Home | `27c7e5d` | As above | 3.66 s; 3.81 s; TCP 2.7 s; computers 2.82 s; 2.55 s | **Only silently, on small devices** |
| T2 | The same backlog to one peer | Local† | `779a6a9` | 40 times Syncthing | 0.44 s (0.53) | [**Not at `bfc5489`**](../docs/performance.md#against-other-systems) |
| T3 | Bytes per change in the smallest download of T1 | Home | `779a6a9` | 10 | 10.4 (11.0) | **No** |
| | The upload of a laptop at 20 Mbit/s | Home | `e79d8fc` | 1.2 copies | 1.02 copies (1.05) | Yes |
| T4 | Six new small devices at once get 3.3 million files and 166,000 edits | Home | `779a6a9` | TCP + 2 s; 12 bytes per file | 24.3 s (27.4); TCP 20.0 s; 14.0 bytes | **No** |
| T5 | The NAS's first crawl while the household is in use | [An emulated disk of 200 IOPS](crawl-on-a-slow-disk.md), busy machine | `39b229e` | 80% of the rate alone; 1 s for a save; a round trip + 50 ms for an edit | 79–82%; a save 0.38 s (0.90); an edit on the NAS 84 ms (200), on its peer 301 ms (652) | **Saves; the rate in 2 of 3 runs** |
| T6 | A page of 200, in the second 10 s after a restart | Local | `779a6a9` | p99 10 ms; 50 ms on 2 cores; never over 250 ms | p50 2.7–9.0 ms; p99 of computers 14 ms (78), the small device 14 ms (159) | **No** |
| | In the first 10 s | Local | `779a6a9` | The same | p99 of computers 43 ms (250), the small device 199 ms (349); slowest page 713 ms | **No** |
| | The slowest page of each round of T1 | Home | `779a6a9` | The same | Computers 400 ms (812), the NAS 335 ms (1,031), small devices 404 ms (678) | **No** |
| T7 | First page of a new rule | Local† | `779a6a9` | 30 ms; 100 ms on a small device | 32 ms (124); small device 41 ms (163) | **No** |
| T8 | An edit is visible on a peer | Local | `779a6a9` | p99 10 ms | p50 5 ms; p99 11 ms (13) to the NAS, 16 ms (51) to a small device | **No** |
| T9 | First scan of 500,000 real files | `bench t9`: 4 cores, warm cache | `b8a06c2` | 200,000 files/s | 161,000 (154,000); 88,000 (84,000) with capture dates | **No** |
| | Rescan | The same | `b8a06c2` | 500,000 files/s | 476,000 (455,000) | **No** |
| T10 | Start to first page, also after a crash | Local† | `779a6a9` | 1 s; 2 s on a small device | Laptop 1.70 s (2.59); small device 2.95 s (3.02) | **No** |
| T11 | An idle small device's memory | Local† | `779a6a9` | 400 MB | 253 MiB (263) anonymous and 67 MiB (84) of mapped files; peak 604 MiB (940) | **Only while idle** |
| | Its disk; its idle CPU and traffic, over 15 s | Local† | `779a6a9` | 140 bytes per file; 0.2% of a core; 1 MB an hour | 121 bytes, and 258 at the peak; 0.47% (1.13); at most 0.03 MB an hour | **Traffic only** |
| | A start and 50 pages | [`experiments/device-cost`](jvm-options.md#twenty-options), busy machine | Before `38d0a93` | 400 MB; 6 CPU-seconds | A laptop: 515 MB (532) anonymous and 430 MB of mapped files. A small device: 13.4–13.7 CPU-seconds | **No** |
| T12 | A remote read at 1 Gbit/s | `bench t12`, 8 cores | `e79d8fc` | 90% of TCP | 935 Mbit/s (922) | Yes |
| T12, T19, T20 | Reads and a backlog from away; a relay | [Away](../docs/performance.md#away-from-home), [Relay](../docs/relay.md#running-one) | | | | **T12 and T19 only without loss; not T20** |
| T13 | The leading relay is killed or frozen halfway through its download; 4 rounds | Home | `779a6a9` | At most 1 s more | 2.85 s (3.63), against 2.75 s (4.17) | Yes |
| T14 | Ten years of churn | `bench t14`, 200,000 files | Before `63f967a` | Disk at most double | 2.29 times | **No** |
| T15 | 320 processes in 40 households | `bench t15 --files 100000 --changes 10000 --rate 5 --rounds 9`, ten machines with 8 cores | `bfc5489` | 500 processes on home links | All verified; 1.03 times (1.39) slower than alone | Not run at that size |
| T16 | Pages at 30 million files; one run | [`ColdStartBenchmark`](segments.md), 8 processors, busy machine | `99706e6` | p99 150 ms from the first request | The first request 4.5 s; p99 119 ms cached, 699 ms uncached and 1,720 ms during a backlog | **No** |
| | T1 with 32 devices; 3 rounds | Home, 32 machines | `7032129` | T1 holds | 3.88 s (6.21); TCP 1.9–2.6 s | **No** |
| T17 | Thumbnails of 48 uncached photos of 12 megapixels | `harness/peers/thumbnails.py`, 2 cores | `ab887dd` | 1.25 times libvips | 1.92 s (2.01); libvips 1.80 s | Yes |
| | With embedded previews, which are no longer used | The same | `ab887dd` | 0.5 s | 0.66 s (0.73) | **No** |

The first three rows are interleaved rounds on one household, which grew to 4.3 million files. [The journal](home-benchmark.md#version-020) has every round and the comparison with earlier versions.
[Three JVM options](jvm-options.md#four-lines-came-back) that affect memory and pauses were restored after `779a6a9`; the rows were not measured again.

## Why targets are missed

| | Cause | Profiles and attempts |
|---|---|---|
| T1 | About 3 MB need 1.2 s at 20 Mbit/s, and the first byte 0.3 s. Applying, listings and the JIT compilers then nearly saturate a small device's two cores | [reconnection-cpu](reconnection-cpu.md), [apply-speed](apply-speed.md) |
| T3, T4 | A fifth of the names hold 15 to 20 random bytes. A new device derives directories, clutter and copies after its last byte | [stripped-transfers](stripped-transfers.md) |
| T6 | Not profiled at this commit. Replication does not yield the processor to requests | [scheduler](scheduler.md), [segments](segments.md) |
| T9 | Listing directories takes a third of the CPU time, and the JIT compilers a quarter | [scan-speed](scan-speed.md) |
| T10 | JIT compilation and classifying clutter | [scheduler](scheduler.md#the-start) |
| T11 | A compaction holds two indexes. While a client reads, the check for damage maps the whole index | [sealed-pages](sealed-pages.md) |
| T14 | Tombstones never expire, so the store doubles in about six years | [ageing](ageing.md) |
| T16 | Every start classifies clutter and indexes copies | [segments](segments.md) |
| T17 | Each preview is decoded and encoded once | [thumbnails](thumbnails.md) |

## Cost of version 0.3.0

Three alternating runs of `./hometree bench t1,t7,t9 --devices 6 --files 600000 --changes 100000 --scan-files 200000 --seconds 3`, on an idle virtual machine with 32 cores. All were verified.
A spinning disk, where the second fsync costs more, was not measured.

| | `bf24f69` (0.2.0) | `8bc89f8` |
|---|---|---|
| The whole command, in s | 94.4, 87.2, 83.4 | 95.0, 88.3, 89.0 |
| Its CPU time, in s | 540, 500, 482 | 552, 514, 512 |
| `t9`, the last round's first scan, in s | 1.95, 1.85, 1.65 | 2.11, 2.26, 2.30 |
| Its rescan, in s | 0.43, 0.60, 0.39 | 0.59, 0.47, 0.65 |
| `t7`, the laptop's median in the first round, in ms | 24, 23, 21 | 42, 51, 41 |
