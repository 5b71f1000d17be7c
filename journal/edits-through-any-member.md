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
