# Later changes outdated the evidence for a match

**Found by** the simulator on `c3b91d4c`.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| `DISKS` 130005879 | An unrelated directory got a tag | A directory's sample stayed current although its files had been renamed away, or the copy that replaced it was empty | The sample of a deleted directory is marked as emptied in both cases |
| `FILES` 130010707 | An unrelated file got a tag | The other file of a swap had left the directory in which it was searched for | `RenameIndex` finds the opposite rename, and the refusal is stored |
| `FILES` 130006458 | A tag was missing | The second copy of an emptied directory was created just after the deletion | A copy may be created within the 10 s in which a path may be refilled |
| `DISKS` 130034477 | A shared tag was missing on one file | The copy of the other file counted as the target of a move | An unchanged file with another parent, name and size in the volume does not |

130010707 passes on `6b702648` without a fix. The others fail there, and pass with the fixes.

**Rejected.** A search of the 256 rows around a change missed any rename in a larger scan, and did not fix 130005879.

**Cost.** `RenameIndex` takes 12 bytes for each rename, and reads each row once, starting at its first use.
It misses a rename whose previous row a compaction has dropped before the first round of matching.

**Test.** `ExpiredEvidenceTest`.

## Failed attempts

Each made the seed's test pass, but put a tag on an unrelated entry, which is worse than a missing one. Both were reverted.

| Seed | Attempt | What wrongly got the tag |
|---|---|---|
| `DISKS` 130008577 | Date a deletion that has a future timestamp by the creation of the path's next file in the same stream. That order bounds no duration | A file that took the path an hour after the deletion |
| `DISKS` 130025037 | Match a directory that appears at the original path when the last member is deleted | A new directory at that path, created while the copy was emptied and deleted |

Not tried for 130008577: replicating the times of `WriteTimes`, which needs a new record.
