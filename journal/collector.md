# The garbage collector of computers

**Problem.** The [timeline](../experiments/listing-timeline) now joins each request with the safepoints of the device and of the benchmark. In the slowest 2% of a computer's
pages during T1, 11.8 of 18.8 ms were a pause. With a 2 GB heap G1 grew its eden to 1.2 GB, and each young pause took 35 to 65 ms. The benchmark's own JVM paused for
20 to 190 ms, which counted against every latency that it measured. [An earlier comparison](listing-latency.md) had concluded that pauses do not set the p99. That was wrong:
it ran while other waits were as long.

## Three devices on 6 cores

`bench t6,t1 --devices 3 --seconds 3 --rate 60` at `9e3c914` with the timeline, one run each, on a machine with other work on other cores. Milliseconds, on computers.

| Collector | The NAS's pauses: count, median, longest | Slowest 2%, idle (of it pauses) | The same during T1 | Median full page |
|---|---|---|---|---|
| G1 | 12, 40, 65 | 7.7 (2.9, and 2.0 of the benchmark) | 18.8 (11.8) | 1.78 |
| G1, 40 MB young, 2 threads, tenuring at 1 | 239, 7.0, 122 | 4.5 (1.4) | 16.8 (3.1) | 1.73 |
| ZGC | Not counted | 5.4 (0) | 20.3 (0) | 2.21 |
| Shenandoah, generational | 30, 0.7, 20 | 3.6 (0) | 15.8 (0) | 1.98 |

A small young generation shortens the pauses, but the request that fills it always waits for one, and at 300 KB a page that is one request in 130.
ZGC has no compressed references, so it cannot load the AOT cache that phones need. Shenandoah loads it, heap objects included.

## Fourteen devices on 32 cores

`bench t6,t1 --seconds 5` at `3a909cc`, one run each. A mistake in the experiment's launcher left these runs **without an AOT cache**, and the "idle" rounds came while
all devices were sorting and compiling, so only the pauses can be compared.

| Collector | A laptop's pauses: count, median, sum | Pauses in the slowest 2%, after set-up | The same during T1 |
|---|---|---|---|
| G1 | 43, 13.7, 893 | 18.9 | 4.3 |
| G1, 128 MB young, 4 threads (two runs) | 102–106, 9.0–10.2, 1,202–1,316 | 13.4–14.5 | 6.7–7.7 |
| Shenandoah, 4 threads (three runs) | 66–68, 0.5–0.7, 120–343 | 0.4–2.1 | 1.4–1.5 |

## Decision

Shenandoah in its single-generation mode, wherever the heap is larger than a phone's. The live heap is mostly arrays of numbers, so marking all of it is cheap.
The default heuristics collect when the heap is nearly full, and the default heap is a quarter of the memory, so `compact` starts a cycle after each tenth of it instead.

- Phones keep G1. With Shenandoah their pauses summed to 463 ms instead of 1,287, but the longest was 114 ms and the slowest pages were no faster (32 against 27 ms).
- Oracle's builds omit Shenandoah. The launcher reads the JDK's `release` file and gives them G1.
- **Costs.** The barriers add about 0.2 ms to a full page (first table). A first scan of 500,000 files took 1.42–1.73 s against G1's 1.56–2.11, and a laptop's start 0.9–1.2 s against 1.3–1.7,
  three rounds each with the default heuristics; the machine became quieter between the two, so this shows only that neither cost is large. An idle, empty device uses 0.26% of a core.
