# Later changes outdated the evidence for a match

**Found by** the simulator on `c3b91d4c`. **All six are open.**
The four changes in the table passed their tests, the scan tests and `SimulationTest`. They are not in the product, because no sweep of seeds had checked them.

| Seed | Symptom | Cause | Attempt |
|---|---|---|---|
| `DISKS` 130005879 | An unrelated directory got a tag | A directory was emptied and deleted in one scan, so its sample stayed current | The sample is marked as emptied if its files were renamed into older directories |
| `FILES` 130010707 | An unrelated file got a tag | The other file of a swap had left the directory in which it was searched for | The rows near the rename show the swap, and the refusal is stored |
| `FILES` 130006458 | A tag was missing | The second copy of an emptied directory was created just after the deletion | The first change, and a copy may be created up to 10 s later |
| `DISKS` 130034477 | A shared tag was missing on one file | The copy of the other file counted as the target of a move | An unchanged file with another parent, name and size in the volume does not |

**Limits of the attempts.** Each search reads up to 512 rows. The first three faults remain possible if the rename is over 256 rows away,
or if a compaction precedes the first round of matching.

**Test.** The expected failures of `ExpiredEvidenceTest`.

## Failed attempts

Each made the seed's test pass, but put a tag on an unrelated entry, which is worse than a missing one. Both were reverted.

| Seed | Attempt | What wrongly got the tag |
|---|---|---|
| `DISKS` 130008577 | Date a deletion that has a future timestamp by the creation of the path's next file in the same stream. That order bounds no duration | A file that took the path an hour after the deletion |
| `DISKS` 130025037 | Match a directory that appears at the original path when the last member is deleted | A new directory at that path, created while the copy was emptied and deleted |

Not tried for 130008577: replicating the times of `WriteTimes`, which needs a new record.
