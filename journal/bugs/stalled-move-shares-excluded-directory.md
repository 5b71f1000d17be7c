# Stalls of a move that still shared an excluded directory

- **Found by** the developer of [the preceding fix](paused-move-shares-excluded-directory.md).
- **Symptom.** `mv` to a nested disk shared the directory if it stalled before its first file, for 10 minutes, or after its last file.
- **Cause.** A target without files was listed after 2 s, and a listed directory was never compared again. A partial copy was listed after 10 minutes.
- **Fix.** A directory that is listed without files stays undecided in memory, and is compared again when its first file appears, at any depth. A partial copy with the source's name has no timeout; its counts become rarer, with pauses of an eighth of the stall.
- **Cost.** A deliberate copy of a part of the directory, under the same name on a nested disk, is not shared until it is renamed, completed or given another file.
- **Test.** `StalledMoveTest`.

## What remains

| Stall | The disks are exactly as after | Sharing nothing would mean |
|---|---|---|
| After the last file | `cp -a Private archive/` | No new copy on a nested disk is ever shared |
| For 10 minutes, under another name | Copying some of the files to a new directory | Files that a person has picked for sharing never appear |

The scanner sees only the disks, so any rule gives both histories one answer. Both are expected failures in `StalledMoveTest`.
Withdrawing the target once the source is gone was not built: the names and bytes have been served by then, and it would also withdraw a copy that was shared on purpose.

A restart during a stall before the first file forgets that the target is undecided. A managed volume does not delay an empty directory of another name, and so does not compare it again.
