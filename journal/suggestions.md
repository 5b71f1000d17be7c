# Suggestions for missing files

**Problem.** An edit followed by a move leaves the same disks as a deletion and a namesake, so the annotations are missing. `missing attach` took one file per call.
It also reported success when the target had a newer value, which won, so the attached one was only a conflict.

**Design.** Each page of missing entries is joined with the tree in one pass over the rows. A missing entry has one key for each of 14 ranks, and a key retains two rows, which detects a tie.
A client sends back the pairs of IDs that it has listed.

| Rejected, without building it | Why |
|---|---|
| Scoring all pairs of one name or size | Quadratic in the number of files called `cover.jpg` |
| One join for all missing entries | Its memory has no bound. The price is that entries of different pages do not compete, so the command line skips a target that two of them have |
| Refusing to attach if a value differs | The manual promises a conflict there. The command reports the conflict instead, and exits with status 1 if an attached value lost |
| Status 1 for every conflict | If the attached value wins, the command did what it says, and scripts that attach and then resolve rely on status 0 |

**Failed.** Writing the attached value again made it win, but superseded its revision without an edit, and `DISKS` seed 16 failed `AnnotationsSurvive`. That was removed.

The time of a pass over a large tree has not been measured.
