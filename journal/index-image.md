# Starting from an image of the index

[stored-index.md](stored-index.md) has since changed the files, the links, the verification and the format version. This replaces the decision in [index-rebuilt-at-start.md](index-rebuilt-at-start.md).

**Problem.** At 3 million files the first page took 2.8 s on a laptop and 5 to 7 s on a phone, against a target of 2 s. On a
busy machine a laptop listened after 4.7 to 9.5 s and had its first page 1.6 to 2.3 s later; a phone after 7 to 8 s, and 3 to 4 s
later. The first part is mostly the rebuild, the second the derived name columns and the rule's scan.

**Limit.** The compacted index is 185 MB. Checksumming it from the page cache takes about 60 ms of one core, so a start should
cost little more than an empty device's.

## Design

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Where the bytes live | One file per page. A phone's pages are those files from the start; a computer writes them later | One image file: a phone would hold the index twice, at about 155 bytes per file |
| Crash safety | A CRC-32C of each page's used prefix, in the manifest. All are verified at start | Ordered `msync`: it does not notice bit rot or a copy taken during a write |
| Loading | Private mappings, so the rest of a partly filled page can be used and no stored byte changes | Read-only mappings: a second buffer class in every column read |
| Link arrays, which change in place | Recomputed from three columns | Stored: about 35 MB written with every image |
| What ties it to the store | Its version vector. The loader runs over the store without decoding, which checks every checksum and gives the store's vector | An ID in the store: it would not notice a damaged checkpoint, which must still start a recovery |
| Another build | The checksums of the jar's entries, and the JVM's version | A format number, which a change to the name folding or to `Kind` would have to remember |

An image costs its new bytes, a manifest of 1.1 MB at 3 million rows, and at most one write per 16,384 changes. An idle device
writes nothing. Pages are synced one at a time, so that a commit's fsync never queues behind a write-back of the whole image; the
alternative was not measured. A stop does not sync.

A computer's state directory grows from about 20 to about 83 bytes per file. A phone's is unchanged, at about 90.

## Measurements

`bench t10 --devices 3` on 6 cores of a machine at load 20 to 27, two rounds each, seconds to the first page:

| | Laptop | After a crash | Phone | After a crash |
|---|---|---|---|---|
| Rebuild | 8.2, 11.1 | 6.9, 7.0 | 10.7, 11.2 | 10.3, 11.8 |
| Image | 2.1, 2.2 | 1.8, 2.0 | 3.0, 4.2 | 3.6, 4.4 |
| Also trained in the AOT cache, with less inlining (one round) | 1.7 | 1.8 | 2.6 | 2.8 |

The reference household on an idle 32-core machine with `--enforce-phone-memory`, one verified run of three rounds per commit. The
first row is the earlier published run, without the cap:

| Commit | Laptop | After a crash | Phone | After a crash |
|---|---|---|---|---|
| `936652e`, rebuild: median (worst) | 2.8 (2.9) | 2.8 (2.9) | 5.1 (5.9) | 7.2 (7.4) |
| `2ecd968`, image, after three rounds of T1 | 1.42–1.59 | 1.48–1.64 | 2.33–2.80 | 2.50–2.97 |
| `31ffc2f`, links by block, no T1 before | 1.34–1.40 | 1.23–1.30 | 2.10–2.45 | 2.05–2.19 |

The last two rows differ in other work too, so the gain of the block-wise links alone is unknown. A phone still misses 2 s after a
clean stop. It listens after 1.55 s; its scanner's start-up pass and its peers' handshakes then share the two cores with the first page.
Delaying that pass was not tried.

A phone's start under the profiler took 3.6 s of CPU time on its two cores:

| Part | Share |
|---|---|
| JIT compilers | 41% |
| The scanner's baselines and the attribute inheritor, which the first page does not need | 14% |
| Link arrays, before they were computed a block at a time | 10% |
| The rule's scan and the page | 6% |
| Jetty | 5% |
| The tree's structure (`Changes`, one pass over the rows) | 4% |
| Mapping and verifying the image | 3% |
| Opening and verifying the store | 4% |

One phone alone, three starts each: 1.68 to 1.96 s as shipped; 1.70 to 2.04 s with the default inlining; 1.65 to 1.74 s with C1 only;
2.35 to 2.74 s without the AOT cache's profiles.

**The first backlog is slower**, because no rebuild has compiled the apply code. `bench t2 --devices 2` from one stored household,
alternating, on a busy machine: 0.55, 1.24 and 0.53 s from the image; 0.41, 0.34 and 0.38 s after a rebuild. We accept that for a start
that is 1.5 to 5 s shorter. A warm-up would only compete with a backlog that arrives at once.

The simulator gives each machine an image store that restores and wipes leave alone, and damages it: 300 seeds load about 600 images and
reject about 600.

## Limits

- An upgrade, a state transfer or a checkpoint that is followed by a crash before the next image costs one rebuild.
- Start-up is still linear in the rows, for the checksums and the links. It was not measured at 30 million.
- Pages are verified at start only. Damage to a page file while the device runs is found by `verify`, or at the next start.
- With a cold page cache a start reads the whole image, six times the bytes of the store. That was not measured.
