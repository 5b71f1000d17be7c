# A computer's heap

**Problem.** A computer with 3 million files kept over 2 GB resident, because G1 sizes the heap and its young generation by the host's memory.

| Option | Outcome |
|---|---|
| A small default `-Xmx` | Rejected: 30 million files were measured with 4 GB, and a limit cannot grow in a running process |
| The phones' sizing policy, without their limit on the young generation | Anonymous memory of `bench t1`'s computers: 1.1 to 1.6 GB in two runs, against 2.0 to 2.5 GB in three |
| **The phones' whole policy, with the default limit** | 0.8 and 1.5 GB in one run; the NAS's T1 took 0.59 and 0.65 s, against 0.30 to 0.67 s |

`ColdStartBenchmark` on 8 cores of a busy 125 GB host, with the default limit, alternating. Memory is the peak, in MB.

| | Before | After |
|---|---|---|
| Resident | 1,774, 1,767, 1,538 | 1,064, 1,119, 1,174 |
| Of which anonymous | 1,435, 1,428, 1,199 | 726, 781, 835 |
| CPU time, s | 11.7, 10.3, 10.5 | 10.9, 10.8, 11.0 |

**The target of 400 MB is missed.** The mapped files alone take 340 MB, and a computer keeps new index pages and link arrays in anonymous memory. Mapping them from files,
as phones do, would turn each change of a link into a disk write; that was not measured, and neither were 30 million files.

No JVM option was removed. The collector's, the compiler's and the priorities each have a measured gain in this journal, and the machine was too busy to refute one.
