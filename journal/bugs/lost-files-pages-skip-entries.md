# The pages of `backup lost` came from different snapshots

**Found by** reading, after the independent test of limits had reported its quadratic time.

**Symptom.** Each page walked all retired volumes again. If an earlier file stopped being lost between two pages, a lost file was left out.

**Cause.** The cursor was an offset into a set that each request computed anew.

**Fix.** The listing has a cursor like every other, which keeps its snapshot and its rows.

**Test.** `TreeViewTest.pagesOfLostFilesComeFromOneSnapshot`.
