# A phone's edits under two faults

`phone_check.py` found two faults that each need a restored member and a fault of the phone. Each has a case that failed before.

## Full storage

**Problem.** With IndexedDB full, an edit went to `localStorage` and was confirmed once one member had it. Chromium writes `localStorage` about 5 s late, so a kill and that member's restore lost it.

| Option | Result |
|---|---|
| Wait until `localStorage` is written | No API reports that |
| Evict the tree | Offline, it would end all listings for the sake of one edit. It does not help if the quota has shrunk far below the usage |
| Refuse every edit | Correct, but a full phone could not even edit at home |
| **A reserve of 1 MiB, deleted when an edit does not fit** | Chosen. With a quota equal to the usage, the first offline edit was refused before, and 20 notes of 1 KB survive a kill now |
| **Beyond it, confirm only what two members hold** | Chosen. The member says beforehand whether a peer is connected, so the usual refusal comes before anything is sent. A peer that does not confirm within 8 s makes the outcome unknown |

## A note as a conflict of its own correction

**Cause.** The page sent a destroyed edit again, and released it once a member that covered the *session* had replicated it. But the stored tree can be newer than the session,
whose token is in `localStorage`, and was also cleared before the older tree was stored. The tree then still showed the destroyed revision. The next note named only that, and superseded nothing.
The history of the failed run was not kept, so this is the cause that reproduces its symptom, not a certain one.

The simulator had missed it, because its phone always synced before it released, never lost its session, and was excused for any lost base. The scenario `PHONES` now has a third run with a restore, kills and failing syncs, and excuses only another writer's value.

| Change | Closes |
|---|---|
| Edits and receipts carry the stored tree's token | The early release. Also a member that lacks the base, but covers a stale session, applying the edit as concurrent |
| An edit carries the timestamp and value of each base, and replaces their duplicates if that revision is gone | A draft that stays open while the tree is replaced; a shown application whose response was lost; another phone's edit that has been sent again |

Keeping the released edits for an hour would have closed only the draft. The history in an entry's details omits a losing duplicate, so the page cannot find it by itself.

The new run also found an edit that waited for an operator: its base had left the history of 32 revisions, which a member that is behind took for a missing edge. The base's timestamp now shows that.

Without the two changes, 10 of 200 seeds fail. With them, 2 of the 500 seeds from 5,000 did. One passes since [links outrank their bases in every folder](edits-through-any-member.md). In seed 5157, a member showed a replaced note for a while.
An edit also supersedes the duplicates whose originals are superseded, even later ones. A member that had that edit, but not the original's successor, fell back to an older duplicate. Such an edit now depends on the record's winner.

## A tree that full storage deleted

A sync that failed on full storage deleted the tree, and with it the only token that covered it, so a restored member could show an older one. The tree now stays until the member covers its token.
**Open:** a phone that has no stored tree keeps its session only in `localStorage`, so a kill can still forget what it showed in the last seconds. Writing the token into the reserve before each listing would close that while the reserve lasts.

## Going back

A phone has shown a change that a restore has destroyed. Every state of the household lacks it, so the phone either stays (P3) or agrees (P4). The release left that choice to a person, and the page does so again.

If only edits of phones were destroyed, they return, and no listing would have to go back. The page cannot tell: a token names changes, not what they did. These were considered and not built:

| Option | Why not |
|---|---|
| Compare the missing changes with the phone's own receipts | It fails after any restart of that member, any lost response and any other phone's edit |
| Each delta lists the deliveries that only its member holds | It reads the log on every sync, and does not cover a page without a stored tree |
| The phone stores that member's unreplicated changes as a bundle, and returns them | It would save the changes themselves. It needs a bound, and a lone member's tail is its whole log |
