# Later pages of a cursor had newer annotations

**Found by** the independent test of the core.

**Symptom.** One listing showed a rating without an earlier one.

**Cause.** The tags and ratings came from the request's snapshot.

**Fix.** They come from the cursor's.

**Cost.** None measured.

**Test.** `SearchTest.detailsOfACursorComeFromItsSnapshot`.
