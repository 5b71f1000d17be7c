# Leads of loss or wrong answers

Suspicions from the tests of 0.2.0 and the reviews of later fixes. A lead with a `bug-` file of its own is not repeated here.

## Run on real processes

| Lead | Result |
|---|---|
| A backup that an unsynced host adds makes the original `old_copy` | Only under the original's name, which asks for [adoption](../docs/volumes.md). Both disks were then `old_copy`, no entry was lost, and `volume accept` on the original restored its listing. Under another name, a portable drive's backup is refused and a fixed disk's is a new volume |
| The second unlink of a rule's match gets 200 | A file that was never linked gets 404. Once it was linked, every unlink gets 200 and the rule still lists it. That makes a retry safe, and the link is indeed absent |
| `cp -al` invalidates caches and pins | It does, unless the file is watched: a new link changes only the ctime, as does a write that restores the mtime. Without the owner, a cached file got 503, and a pin that had stayed connected got 200. A pin that learned of the change from a bundle was not ready, and its 503 named the revision under which the bytes were readable. These are refusals; keeping the version could return stale bytes |

## Settled by reading the code and its tests

| Lead | Result |
|---|---|
| A damaged table footer loses batches | The [mirror](mirrored-store.md) replaces that copy. `StoreDamageSweepTest` truncates and deletes each file. Damage to both copies is a known issue |
| A salvage deletes the batches of lost devices | [Fixed](bugs/salvage-deletes-intact-unsynced-edits.md) |
| Invitations, baselines and volumes outlive a failed fsync | [Fixed](bugs/retried-offline-edit-lost-after-failed-fsync.md) |
| After a salvage, a later folder appears without an earlier disk change | [Open](bugs/salvaged-folder-precedes-disk-change.md), but only after damage to both copies. A salvage leaves disk entries to the scanner, which records them anew, as after a restore |
| A rule edit in a bundle of 0.1.0 shows no conflict | The edit stays in the folder's record. `LegacyFolderEdits` writes the conflict once its author is upgraded or retired, because a second writer could reopen it |
| `commitPin` and `writeMarker` sync no directory | `commitPin` does now, and so does [the marker's write](bugs/power-loss-makes-pool-an-old-copy.md) |
| A browser that loses its cookie wipes its tree | [Fixed](bugs/old-pairing-url-wipes-new-pairing.md) |
| Idle open files make devices serve caches unconfirmed | The owner [no longer refuses streams](bugs/open-files-make-owner-unreachable.md) |
| "Ready for your trip" stays after full storage has deleted the tree | A pin is ready only [for a stored snapshot](bugs/ready-for-trip-before-sync.md) |
| `readVerifiedPage` zeroes a short page | The checksum covers the whole stored length, so padding passes only where the page had zeroes |
| Over 256 scattered deliveries conflict | Receipts are now kept for each entry, and [the page keeps within their history](bugs/phone-edit-conflicts-with-own-base.md) |
| `a**/` and `?` differ from git | hometree follows git's manual: other consecutive stars are ordinary ones, and `?` is one character. git itself lets `a**/` cross directories, and matches one byte |

## Not settled

- After a restore, an incomplete copy with the current marker at a moved volume's old path once seemed to be scanned in its place.
- A copy that was detached earlier got the new tag of a second detached copy when that one moved to another volume.
- By reading, a download that stalls in a hidden tab may hold the lock against a visible tab.
- A limited phone's edits that are delivered between an album's deletion and its restoration stay refused.
- In one run, Chromium still had the page of 0.2.0 after 15 s online and two restarts, so a pinned HTML file did not open offline. Only later versions ask for their own update.
- `VerifiedFiles.hasChangedOnDisk` reads the scanner's state after it may have resumed. On a full disk, a read of a deleted file might get `owner_unreachable`. `FailedCommitTest` showed it once, with a probe interval of 5 ms.
- By reading, `MatchRound.updateSample` may mark a half-deleted directory as emptied, and `FolderPlacement.checkRestore` does not check the moved placeholders that return with a restore.
- `check --devices 3 --seconds 20 --seed 1` reported a stall of 3.1 s in one of 11 runs on 3 overloaded cores. A device had just been wiped, and a kill ended the read of its own file.
