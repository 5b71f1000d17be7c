# A note that was concurrent with a detachment landed on the other file

**Found by** the independent test of the core.

**Symptom.** Two files shared their annotations. An offline laptop replaced the note of one while a desktop detached that file. After the sync the file had no note, and the other file showed the new one in place of its own, without a conflict.

**Cause.** `AnnotationWriter` stores an edit in the record of the winner of the component, and names the edited member only in `origin:FIELD`. Only `Detachment` reads that, so nothing moves an edit that arrives after the edge was rejected.

**Fix.** `MisplacedEdits` repeats such an edit on its origin, and restores the value before it unless the detachment or another edit has superseded that too. Any device that runs the matcher does so. Both revisions have timestamps just above those that they supersede, so they lose to later edits, and two devices write equal values.

An edit that the detachment gave to the other side on purpose must stay. A detachment therefore gives size 1 to the `origin:FIELD` of each leaf that it has seen, and to its rejections. Those of 0.4.0 have size 0, and move nothing. An edit that is stored on another member now depends on the component's edges, so that no replica sees it before a `missing attach` that preceded it.

| Rejected option | Reason |
|---|---|
| Reconnect the components, as after a withdrawal | It undoes a person's detachment |
| Store each edit on the edited member | Its marker still takes the value from the other file, and `AnnotationOrderTest` [fails on every seed](../annotation-components.md) |
| A version vector in the rejection | A rejection with data is a withdrawal in 0.4.0 |
| Only the authors of the edit and of the detachment repair | A device without a volume runs no matcher |

**Test.** `cases/identity/concurrent_detach_moves_note_to_other_file.py` and `ConcurrentDetachmentTest`.
