# A note that was concurrent with a detachment landed on the other file

**Found by** the independent test of the core.

**Symptom.** Two files shared their annotations. An offline laptop replaced the note of one while a desktop detached that file. After the sync the file had no note, and the other file showed the new one in place of its own, without a conflict.

**Cause.** `AnnotationWriter` stores an edit in the record of the winner of the component, and names the edited member only in `origin:FIELD`. Only `Detachment` reads that, so nothing moves an edit that arrives after the edge was rejected.

**Fix:** open.

**Test.** `cases/identity/concurrent_detach_moves_note_to_other_file.py`.
