# Which failed reads the checker accepts

**Problem.** `check verify` accepted five hand-made histories, because it timed failures but never asked for their cause. It also allowed
[late answers](final-check.md) of a connected owner, which had reached 9.6 s.

| History | Why it passed | Rule now |
|---|---|---|
| A response breaks off after 59 s, and the file never changed | A connected owner had 60 s | It needs a rewrite of that file or an outage, and has 3 s |
| `ESTALE` after 600 s with no rewrite | `revision_changed` was always allowed | The same. An open is timed from the last rewrite, and has 60 s in all |
| A stall of 100 s, then a disconnection | Timed from the disconnection | The connected part of a stall has 3 s too |
| A refusal after 29 s, across disconnections 1 ms apart | Each was under 3 s | Disconnections less than 1 s apart are one |
| A prompt refusal by a connected, ready owner | No cause was needed | It needs a fault, recovery or disconnection of either device |

An outage excuses failures for a further 5 s plus a twentieth of its length, which is the dialer's backoff. The usual schedule is so dense that only
44 to 121 successful reads of a run fall outside that, so `check --no-faults` runs the load alone.

## The product

| Cause of a late answer | Change |
|---|---|
| An owner that saw a change in the middle of a read recorded it before it answered, and its commit waited behind replication | It answers at once, and records in the background |
| A recovering owner asked its scanner, which refused once its turn came | It refuses at once, also if recovery begins during the wait |
| Three nested loops restarted a changing file up to 48 times, and each stream had its own 60 s | One loop of 8 attempts, with one deadline that every stream of the wait shares |

Limiting the wait for a slow scanner to 2 s was rejected: it would fail reads that succeed. An open of a changed file therefore still waits for the owner's commit.

12 seeds with faults and 3 without passed on one machine (4 devices, 30 s each); the longest connected wait before a failure was 1.9 s.
The late answers were seen on 14 machines with slow links, and that run has not been repeated. `InPlaceWriteTest` shows both prompt answers with a blocked scanner.
