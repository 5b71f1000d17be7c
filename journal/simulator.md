# The simulator, and what it found

The production `Replica`, `SyncEngine` and `Tree` run on one thread with simulated time. Each seed
shrinks the limits (batches of 1–7 changes, checkpoints after a few hundred bytes), so that 120 changes
cause trimming and transfers. Each seed also enables a random two thirds of the fault kinds. The
reference model keeps every change and computes a record's leaves and history from the definitions.

Transfers were over too quickly for random faults to hit them, so the injector aims at running ones.
About 3 seeds in 10 now resume a transfer on another checkpoint.

## Faults found in the product

The first 300 seeds passed, which proved little. All findings concern clean-up after damage:

| Seeds | Fault | Fix |
|---|---|---|
| 10 of 4,000 | A damaged log entry that a checkpoint covers was never read again, and never deleted | Trimming deletes damaged entries |
| 2 of 12,000 | After a trim failed on a full disk, the retry waited for the regular interval | A failed job is retried after 5 s |
| 1 of 6,000 | Salvage ran once; on a full disk it dropped the edits until the next restart | It is retried until it commits |
| 2 of 6,000, later | After a restart, the first trim waited behind the new index compaction and the image, so `verify` still reported a damaged entry that a checkpoint covers | The trim comes before those jobs |

A wrong guess on the second: that a replica left with only a partial transfer never wrote a checkpoint.
That was also true and is fixed, but the seed still failed.

## Planted faults

`experiments/planted-faults/run.py` patches a temporary clone and runs seeds 0–299.

| Fault | Failing seeds of 300 |
|---|---|
| Acknowledge before fsync | 84 |
| Show a peer's change before fsync | 144 |
| Reuse an epoch | 148 |
| Skip the wait for parents | 255 |
| Publish a transfer piecemeal | 227 |
| Drop a loser | 224 |
| Drop a leaf that the sender has never seen | 71 |
| Resume a transfer without fetching what changed | 37 |
| Take the timestamp from the clock alone | 281 |
| Serve while new | 10 |

## What it does not cover

Reads from peers, TLS and RocksDB itself. [Scanners and files](simulated-files.md) came later.

## Stalled recoveries

The simulator used to call `accept-stale` on any device that was still recovering 30 s after healing, if any disk had been lost.
That was 10,236 calls in 100,000 seeds. It required equal vectors on all machines, so no change was missing, but not that the stall was unavoidable.

Wrong guess: that these devices waited for destroyed changes. In seeds 0 to 1,499, 52 runs stalled (135 devices), and in all 52
**every** device was new or damaged, so each waited for a peer that was not itself recovering. The rule that ends recovery once all members
are connected covered only a lost target. That was a violation of P4, and the rule now covers this state too.

The store cannot say who "all members" are, because the member records may be what was lost: two new devices would then serve an empty tree
while their inviter is away. The members come from the `identity` file. The simulator no longer calls `accept-stale`, so any stall fails the seed.

## Fuzzing the codecs

One long run of `BlockCodecTest` (`-Dhometree.fuzz.mutations=10000`: 2 million mutated batches with valid
checksums) and of `SyncEngineTest` (`-Dhometree.fuzz.frames=100000` random frames) found nothing. The mutations
are random, not guided by coverage.

## Tightened oracles

| Was accepted | Now | Shown by |
|---|---|---|
| With a damaged index: an exit of the process, any exception, any state | Only `damaged_data` and wrong listings. Vectors and acknowledgements are still checked | The planted fault `exit-on-damaged-index` passed 300 seeds of `FILES`, and now fails seed 11 |
| A repair that the oracle prompted | A client's listing must start it | `read-without-scrubbing` passed 300 seeds, and now fails seed 90 |
| An equal value on any entry, for A1; any value on an entry with unknown metadata; a failed or concurrent edit as a supersession | Writes are tracked by revision and family, and entries by name | `AnnotationInvariantsTest` |
| Five waits of 60 s, each with a rescan; `volume accept` for any problem | One deadline and one rescan; only empty directories are accepted | `ReplicasConvergeTest` |

Families still merge for good and transitively. The checker on real processes still gives each of five waits its own timeout, and knows no revision for certain.
`compact-without-verifying` is planted again, and `skip-fsync` fails `SystemFaultsIT`.

`DISKS` used to treat a drive's move to a host with another time as a clock jump. Without that excuse, 8 of 6,000 seeds from 91,100,000 failed A3 on `18d5608c`.
Since [the correction of future timestamps](bugs/future-timestamp-hides-a-save.md) none of 4,000 does, and the excuse is gone. `HostClockSkewTest` has the steps of 91100552.
`--low-caps` leaves out the caps that are documented to change a verdict, such as 16 matches, and is not part of CI.

`EditsSupersedeWhatTheySaw` expected a salvaged duplicate among an edit's parents only while its superseded counterpart was in the bounded history (`RECORDS` seed 90052941 on `5ebc067d`).
It now expects it afterwards too, if the model's revisions have equal keys, timestamps and bodies, and still requires exactly the expected parents.

A directory's files count as evidence only if the editing device lists them in it. In 1,500 `FILES` seeds from 130,000,000 that condition applied to 196 of 21,400 edits of directories,
all of which had lost that evidence already, and every seed passed without it.
