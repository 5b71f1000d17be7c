# Scanners in the simulator, and an oracle that follows files

100,000 seeds passed on `3b34ae3` while a tagged photo lost its tags in a move. The simulator wrote records directly, and every
check was about one record. Nothing knew that two IDs were one file.

## Running the scanner

The scanner blocks: it waits for its commits, and its callers wait for it.

| Option | Verdict |
|---|---|
| Rewrite it with callbacks | Not tried: every decision after a commit would change shape |
| Virtual threads on a seeded scheduler | Not tried: it needs JDK internals, and timers and monitors stay outside the seed |
| **Pass in clocks and executors (`ScanEnvironment`), and run the apply thread without delay during a scanner's task** | Chosen |

So no peer's batch arrives within one task of a scanner. Programs' system calls do: the file system runs them between any two of the scanner's.
A seed costs about 0.26 s of one core.

## The oracle

"Follows its file" cannot hold for every history: a file that is renamed and saved while its device is off leaves no trace.
Each action therefore names the evidence that it preserves, and an annotation must follow if one kind outlasts the round.
In 100,000 seeds that required it 2.7 million times, 696,000 of them without the inode, and excused it 516,000 times.

Each exception below was added after a seed showed two different histories that look the same to a scanner:

| Exception | Reason |
|---|---|
| A clock jump on the owner | Paths and renamed content match within a time window. Constant skew excuses nothing |
| A hard link that the scanner has not seen yet | It looks like the target of a rename |
| A vacant path, if a copy has just appeared | A copy and a deletion are a move |
| A swap or rotation in which an inode is lost, for that round and the next | It looks like a save |
| A restored state directory | It compares the disk with older records, so earlier swaps and links count as new |
| A copy on a disk without birth times that its source has just left | It can get the same inode number, size and mtime |
| A directory annotated on a device that lists only part of it | The anchor holds what that device saw |
| A detached family | The person has forbidden some edges |

A reinstalled device takes an emptied directory for a mount point and asks. The scenario answers with `volume accept`.

## On the behaviour of `3b34ae3`

The simulator ran on that commit plus `ScanEnvironment`, before the exceptions above existed. The checker ran on its unmodified build.

| Promise checked alone | Simulator, of 1,000 seeds | `check files`, of 5 seeds |
|---|---|---|
| A1 | 784. It has no missing list, so each deletion of an annotated file counts | 5 with all promises: 4 on A1, 1 on A3 |
| A2 | 27 | 0 of 2 |
| A3 | 538 | 4 |
| A4 | 396 | 5 |

## Faults found in the new code

| Fault | Fix |
|---|---|
| Without notifications, a read of a rotated file gave its ID to the new file | The pass lists the directory and sweeps the volume first |
| Two concurrent passes each saw one half of a swap | A pass copies the replacements that hold its inodes |
| A write through one hard link left the other stale for an hour | A change or deletion rechecks the other links |
| Without birth times, two disks whose roots are inode 2 were one volume | Only a unique identity recognises a root |
| A directory matched one with a file of equal name and size | Samples hold mtimes |
| A new file took the ID of a `.bak` that was days old | A time limit |
| A file kept its fingerprint on a new inode: a false copy, or a hard link as a copy | It is compared again |
| A digest request was dropped on a full disk, or if it arrived during a step | It is repeated |
| A volume claim that failed on a full disk counted towards the limit of two | Only successes count |
| A flipped bit in a row's losers or history entered later rows and edits (5 of 100,000 `RECORDS` seeds) | They have a checksum |

Failing `FILES` seeds: 34 of 500 on the first complete build, then 135, 36 and 23 of 100,000. The steps include fixes and the oracle's exceptions.
The last three runs used the same seeds, so fresh ones may fail more often.

## Still failing on `4968949`

| Seeds | Failure |
|---|---|
| 2771, 5123, 24596, 24876, 33265, 45199, 55306, 63190, 87553, 87679, 92602, 98907, 99077 | An annotation does not follow. A1 holds up to that point. Of those examined, most are saves or moves just before a restore, reinstall or crash |
| 39090, 41642, 57400, 65083, 71762, 82112, 91412 | An annotation lands on an unrelated entry: four files after swaps, three directories by their contents. Not diagnosed |
| 27091 | A superseded note returns as a conflict. After damage to the log, `Salvager` writes edits again without waiting for an absent peer that has the originals. In an earlier run such a copy also won over a later removal |
| 23300 | A removed volume stays listed. Not diagnosed |
| 18935 | Fixed since. A damaged log entry that a checkpoint covers was deleted only after 5 s without bulk traffic, which this run never had. A single checkpoint request at start did not help. Now a checkpoint stays urgent until the entry is trimmed, and the seed passes with that patch |
| `RECORDS` 71426 | After repeated damage to one store, the device starts without a record that its vector covers. Not diagnosed |

## A seed that did not replay

`aSeedReplaysExactly` failed once, on `FILES` seed 1004. `ImageReader` reads pages on real threads, and `SimulatedImageStore.readPage` appended to an
unsynchronized list. The race occasionally threw an exception, so the device rejected an intact image. The product's store has no such list.

| Experiment | Result |
|---|---|
| Forced collections; the simulated clock for the tree's caches | Not reproduced |
| About 1,800 replays of seeds 1004 and 3001 | Not reproduced |
| Comparing the stack trace of every random draw, in about 500 pairs of runs | One pair diverged: one run loaded an image and the other did not |
| Reading the pages in shuffled order on one thread | No divergence in 120 runs, so the order was not the cause |
| Throwing an exception in the first image load of seed 1004 | All 37 counters equal those of the failed run |
| 20,000 parallel loads of 48 pages | 1,020 exceptions before the fix, 0 after it |

After the fix, 862 pairs of runs were equal. Seed 35129 of an earlier run also passed when it was replayed; it was not examined again.

## Planted faults

| Fault | Failing seeds of 300 |
|---|---|
| None | 0 |
| Write no edges | 143 |
| Edit the live entry's record | 133 |
| Write no markers | 10 |
| Write no anchor | 14 |
| List nothing as missing | 243 |
| Match without the mtime | 19 |
| Hash no annotated file | 16 |
| Take an unnotified rename for a save | 5 |
| Trust a reused inode number | 205 |
| Count hard links as copies | 107 |
| Read a file that has changed | 15 |
| Trust damaged pages (`RECORDS`) | 3 |
| Compact without verifying the pages (`RECORDS`) | 0: missed, and not kept in the list |
