# A long range selected other files

**Found by** the independent test of phones and the page.

**Symptom.** While files arrived, a Shift click for `f0003` to `f0500` selected and tagged `a40` to `f0496`.

**Cause.** The two indexes and the page came from different states of the listing.

**Fix.** The page is anchored on the origin and has margins. Both ends are found in it by ID, or the selection fails.

**Cost.** Up to 2,000 more entries in that request.

**Test.** `cases/phone/range_selection_shifts_with_listing.py`.
