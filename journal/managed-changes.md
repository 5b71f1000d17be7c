# Changes of a managed volume: races, refusals and order

Independent tests showed three kinds of loss: a rename that destroyed a file which the host had just saved, a refusal after the first rename, and an abandoned request that ran late.
The options were weighed by reasoning, and only the chosen ones were built.

| Question | Options | Choice and reason |
|---|---|---|
| Replacing without a race | Two renames that never replace; an exchange; a check just before a plain rename | The exchange, and the check where there is none. Two renames leave an instant without the name, in which a scan drops the file's ID and a crash unlists it. The exchange of macOS is unused, because no test can run it |
| A refusal changes nothing | Validation alone; an intent log; undoing in memory | Validation, then undoing. No validation foresees a failing fsync. After a crash nothing was refused, and each content has a name or is a version, so no log is needed |
| A late request | A deadline; asking the client under the volume's lock; a position first and then the question | The last. A deadline needs two clocks, and a member without power would hold the lock. Whatever a client sends after giving up gets a later position, so the order is right even if the host never learns that the connection ended |
| When a name adopts its case | With the replacement; before; after | After, as a move of its own. Together, the scanner sees a new inode under a new name and gives a new ID. Before, a refused `PUT` would have renamed. If the move fails, the whole file is stored without an acknowledgement |
| A form's digest | Checking while streaming; storing the form first | Storing, up to 4 GiB. The digest ends after the first files would have been committed |

## The test

`DiskFailureTest` passes each call of `DirectoryHandle` through a proxy that fails the n-th, once or from then on, for 12 operations, three of them with three sets of file system features.
It compares two states after a power loss: only what was synced, and every change of a name. It does not fail the scanner's calls or the state disk; a failure there leaves the change whole and unacknowledged.
It found that an undone replacement of a directory left its records deleted until the next pass.

## Cost

Through a forwarding member on loopback, at a load of 91 to 126 on 32 cores, in three alternating runs:

| | 0.4.0 | Now |
|---|---|---|
| `put` of 1,000 files of 20 KB | 15.5, 14.3, 12.3 s | 16.2, 15.1, 12.8 s |
| The same `put` again, which now syncs each file | 6.2, 6.2, 5.5 s | 6.5, 7.2, 6.0 s |
| A `PUT` that replaces, median of 60 | 63, 62, 52 ms | 170, 196, 198 ms |

The confirmation's round trip was the first guess for the last row, and was wrong: in one run, a forwarded new file took 83 and 86 ms, and a replacement on the host itself 101 and 200 ms.
On mergerfs, which has no exchange, a replacement took 222 and 247 ms. The scanner waited after the exchange's notifications; [the fix](bugs/replacement-waited-for-pass-interval.md) removes most of that.
