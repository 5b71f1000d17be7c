# A restored volume kept sharing annotations with its copies

**Found by** the independent test of disks and annotations.

**Symptom.** After `volume remove` and `volume restore`, the copies of its files kept their annotations.

**Cause.** A removed volume's entries count as deleted, so they match their copies. The only way to end an edge was a rejection, which also forbids that match when the volume is really lost.

**Fix.** Such an edge is provisional. The host withdraws it once it finds the entry on the restored disk (`ProvisionalEdges`), and a later removal connects the two again.
No annotation is rewritten. The edge stays if an edit of one side is stored on the other, or has superseded its only value; an edit of the first kind that arrives after the withdrawal brings it back.

**Rejected.** Dividing the values as `detach` does: a scan would bring back a superseded note.

**Cost.** A value for an edge's half, which was always empty. Edges that earlier versions wrote stay.

**Test.** `RestoredVolumeTest`.
