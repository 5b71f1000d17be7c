# A concurrent move undid a detachment

**Found by** the independent test of the core.

**Symptom.** Two files shared the annotations of their deleted original. An offline laptop moved one to another volume, while a desktop detached it and kept the note only on it. After the sync the moved file had no note, and still shared every edit with the other file.

**Cause.** `Matches.drainEdges` writes one edge per component and candidate, from the source with the least ID. That is the deleted original, so the detachment rejects no edge of the new ID. `Edges.canConnect` then refuses to connect the detached ID to it.

**Fix:** open.

**Test.** `cases/identity/concurrent_move_undoes_detach.py`.
