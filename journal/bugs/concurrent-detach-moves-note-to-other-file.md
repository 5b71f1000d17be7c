# A note that was concurrent with a detachment landed on the other file

**Found by** the independent test of the core.

**Symptom.** Two files shared their annotations. An offline laptop replaced the note of one while a desktop detached that file. After the sync the file had no note, and the other file showed the new one in place of its own, without a conflict.

**Cause.** `AnnotationWriter` stores an edit in the record of the winner of the component, and names the edited member only in `origin:FIELD`. Only `Detachment` reads that, so nothing moves an edit that arrives after the edge was rejected.

**Fix:** open. Two designs were compared by reading the code, and neither was built.

- Reconnecting the two components, as `ProvisionalEdges` does for an edit that is concurrent with a withdrawal, would undo a person's detachment.
- Moving the edit needs one device to copy it to its origin with its timestamp and content binding, to supersede it with a marker, and to return the value that it overwrote. Only people write annotations so far, and the repair must lose to their concurrent edits on both sides. It must also skip an edit that the detachment had seen and given to the other side on purpose, so the rejection has to record what it had seen. That changes the format of edges.

**Test.** `cases/identity/concurrent_detach_moves_note_to_other_file.py`.
