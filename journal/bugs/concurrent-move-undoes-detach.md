# A concurrent move undid a detachment

**Found by** the independent test of the core.

**Symptom.** Two files shared the annotations of their deleted original. An offline laptop moved one to another volume, while a desktop detached it and kept the note only on it. After the sync the moved file had no note, and still shared every edit with the other file.

**Cause.** `Matches.drainEdges` writes one edge per component and candidate, from the source with the least ID. That is the deleted original, so the detachment rejects no edge of the new ID. `Edges.canConnect` then refuses to connect the detached ID to it.

**Fix.** The source that was deleted last gets the edge. That alone fails if the target is scanned before the move ends, because the deleted original then matches it as a restored copy. So such an edge is provisional while the component has a live member, and is replaced by one from the member that then turns out to have moved. The component keeps its members throughout.

Withdrawing the edge after the detachment has arrived was rejected: the detachment's own markers count as an edit across that edge.

**Remaining.** If the detachment arrives between the scan of the target and that of the deletion, the target stays with the other side.

**Test.** `cases/identity/concurrent_move_undoes_detach.py` and `ConcurrentDetachmentTest.concurrentMoveStaysOnTheDetachedSide`.
