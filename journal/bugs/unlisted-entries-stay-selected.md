# Entries stayed selected after leaving the listing

**Found by** the independent test of the web page.

**Symptom.** Ten results of `rating:0` got 5 stars, and rating ten others changed six of the first ten too.

**Cause.** Only the selected entries that had a cell on screen were checked after a reload.

**Fix.** Every selected entry outside the loaded window is looked up in the listing after each reload, and again before an action. One request covers up to 500 adjacent entries. Nine anchors per request would be cheaper, but a phone reads only the first.

**Cost.** One request per reload for each scattered entry, and one for each entry that has left.

**Test.** `ConcurrentChangesIT.entriesThatLeaveOutsideTheViewportAreDeselected`.
