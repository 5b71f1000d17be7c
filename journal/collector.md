# The garbage collector of computers

**Problem.** The [timeline](../experiments/listing-timeline) now joins each request with the safepoints of the device and of the benchmark. In the slowest 2% of a computer's
pages during T1, 11.8 of 18.8 ms were a pause. With a 2 GB heap G1 grew its eden to 1.2 GB, and each young pause took 35 to 65 ms. The benchmark's own JVM paused for
20 to 190 ms, which counted against every latency that it measured.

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

## The comparison that decided

On that evidence, `a954e21` gave computers Shenandoah, with the `compact` heuristics because the default ones fill the heap before they collect. Then
`bench t5,t8,t6,t1 --seconds 4 --no-verify` ran with 14 devices on 32 cores, at `3803a1d` with the timeline and the AOT cache, alternating, three runs each.
The second column also has the [thread priorities](thread-priorities.md), and the first does not. Milliseconds; medians and ranges over nine rounds, or ranges over three runs.

| | G1 | Shenandoah |
|---|---|---|
| During T1, p99 of the worst class of computer | 27 (22–43) | 28 (16–35) |
| Its slowest 2%; of which pauses; its own CPU time | 14–21; 4.4–11.0; 3.5–3.9 | 15–19; 0.4–0.8; 5.2–6.6 |
| During T5, the slowest 2% on computers | 31–33 | 42–79 |
| Right after T5 and T8, p99 of the worst class of computer | 5.8 (4.7–11.3) | 5.1 (3.7–13.1) |
| The median full page then | 1.62–1.74 | 1.92–2.07 |
| An edit reaches a phone during the full-speed crawl, p99 | 72–80 | 58–109 |
| T1, seconds | 0.71 (0.66–0.79) | 0.80 (0.72–0.82) |
| CPU time of the whole run, seconds | 985–1,092 | 1,180–1,244 |

The pauses were gone, and the pages were no faster: the barriers slow the code that is not yet optimized, there is more to compile, and on shared cores that
CPU time comes back as waiting. Our wrong guess was that removing the largest part of the tail would shorten it by as much.

## Decision

Devices keep G1. The benchmark's driver uses Shenandoah, so figures from before `a954e21` include the driver's pauses and later ones do not. Oracle's builds omit that collector, so
the launcher reads the JDK's `release` file first. `packaging/jvm/low-pause-gc.options` says how to give it to a device. It should gain on a computer
with idle processors, as in the first table; separate machines were not measured.

On a phone, Shenandoah's pauses summed to 463 ms instead of 1,287, but the longest was 114 ms and the slowest pages were no faster (32 against 27 ms).
