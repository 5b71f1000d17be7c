# A salvaged link or rename revived a deleted album

**Found by** the independent test of the folder fixes.

**Symptom.** A laptop linked into albums and renamed a subfolder. A NAS received that and deleted the albums. The laptop then salvaged those edits from a damaged log while the NAS was away, and the albums returned after the sync.

**Cause.** Such an edit also writes the marker `edited` or `moved`, which keeps its folder from a deletion that has not seen it. The salvage copied the markers without naming their originals. The tests wrote links without markers.

**Fix.** The markers get provenance, and a copy whose original has been superseded does not count.

**Cost.** One more pair of IDs per salvaged marker.

**Tests.** `SalvageTest.copiedEditMarkersDoNotReviveFoldersThatThePeerDeleted` and `copyOfASupersededEditMarkerDoesNotReviveItsFolder`.
