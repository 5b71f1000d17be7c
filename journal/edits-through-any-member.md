# An edit that reaches two members

**Problem.** A phone that loses a response cannot know whether the member applied its edit. It sends the edit to the next member, which may not have synced, so both apply it.
The phone then corrects its note through the second member. The first member's duplicate is concurrent with the correction, and wins if that member's clock is ahead or the request was delayed.

The scenario `PHONES` of the simulator was written first. With receipts alone, 47 of 200 seeds failed: 8 showed a replaced note, 37 ended with a false conflict, and 2 with a wrong album.

| Option | Result |
|---|---|
| Send an edit whose outcome is unknown only to the same member | Correct, but the queue stops for as long as that member is off |
| The member that sees both duplicates writes a repair | The replaced note shows until the repair arrives |
| Treat equal timestamps and bodies as one edit, as salvage does for one device | Two devices that remove one tag above the same winner also get equal timestamps |
| **The phone supplies the time, and receipts identify duplicates** | Chosen |

**Design.**

- The timestamp is the phone's time of the edit, raised above the revisions that the phone had seen, and above nothing else. Every member covers the phone's session, so all compute the same one.
  Whatever supersedes one duplicate therefore outranks the others, in every state. As a consequence, a concurrent edit is now ranked by when it was made, not by when it was delivered.
- Such an edit supersedes no later revision, even with an equal value: it would hand the win to an older conflict.
- A removal is written even where a concurrent one has arrived. Otherwise the next edit's base would exist on one member only.
- A losing duplicate whose other application is superseded is no conflict. The receipt is copied to each subject that the edit wrote, so that a reader finds it from the record.
- A deletion of an album that has seen one application of a link has seen all. A duplicate album that holds only duplicates disappears once the other is renamed or deleted.

**Wrong guesses.** The first workload never settled conflicts, and 6 of 400 seeds reached the limit of eight per device. The second named an album by its path, which the page does not do:
a delayed link met a member that had the rename but not the link, because a rename does not depend on the links.

**Not covered.** Members can disagree about a limited phone's folders, so one may apply an edit that another refuses. The phone then reports a refusal of an edit that took effect, and a correction conflicts with it.

## The only member that has an edit is lost

**Problem.** The page deleted an edit once its stored tree included it. If that member was then lost or restored, the edit was gone. Every other member also refused the phone, whose session covered the lost changes.

| Option | Result |
|---|---|
| Acknowledge only once two members have the edit | A NAS is often the only member that is on |
| Retain the edit, and send it again after `accept-stale` | Nothing is lost, but no edit is delivered until a person acts |
| A member takes an edit if it covers the session of that time, except for the phone's own edits | Two phones that have seen each other's edits on the lost member block each other |
| **A member that is behind takes an edit if it has what the edit refers to** | Chosen |

**Design.**

- A response names the changes that applied the edit. The page keeps the edit until a member that covers its session reports each application that it holds as confirmed by a second member.
- The page sends a member, in order, every edit of which it holds no application. Each application has the same timestamp, so the section above applies unchanged.
- An edit that is based on a revision of a retained edit names that edit too. The member then supersedes its own application.
- Order is kept by two more requirements: the receipts of the released edits, and the session after the last write that bypassed the outbox.
- A member that is behind never refuses for good, and creates a folder only at a free path.
- An edit whose entry or base exists only on the missing member waits. A member that is off and one that is lost give the same observations, and no revision can supersede one that its writer lacks.
- Once every active member is connected and none has the session's changes, they exist nowhere. P3 and P4 cannot both hold then. The page first chose P4 by itself, which weakened P3. It now keeps its tree until a person [chooses](phone-edits-after-restore.md#going-back).

An independent check then lost edits that had bypassed the outbox because IndexedDB was full. They now overflow into `localStorage`, and an edit without a stored tree is queued too, with the device's description of its entry.
That first confirmed such an edit offline too, and a kill lost it: Chromium writes `localStorage` about 5 s late. An edit that overflows is now [confirmed only once two members have it](phone-edits-after-restore.md#full-storage).

**What the simulator found.** Its workload had no removal from an album. Duplicates of a new album are different folders with one path, so a link could be removed from one and stay in the other.
A link whose duplicate is superseded in another folder is now not listed, and a link edit is based on all earlier ones of its entry, because each may have gone to another duplicate.
The first version required the other folder's link to be removed, which a later link undid.
Seed 9, with other network timing, later lost a link: its clock had gone back, and it was raised only above its bases in its own duplicate. A third member then applied the earlier removal there, and that won.
A link edit now outranks its bases in every folder.

**Leases.** A limited phone's [lease](bugs/limited-phone-note-refused-after-own-edit.md) was stored on one member. It is now a property of the entry. Its digest has the timestamps and values of annotations instead of their revisions, which differ between duplicates.

## Pending edits listed differently from delivered ones

`PendingEditsPropertyTest` queues random edits, lists every folder on the page, delivers them, and compares. Its first three histories all failed. The two earlier reports had no trace, so these are their likely causes, not certain ones:

- A link into a rule folder replaces the copy that the rule lists, and its removal brings that copy back. The page listed both, or kept the link. The device now sends each folder's linked rows and the matches that they replace.
- `trim` removes a no-break space from a display name, and the device's `strip` does not.
- A link of a file below a hidden directory was listed. This one was found by reading.
