# The upgrade step for phones did not replace the page of 0.2.0

**Found by.** The independent test of the core and of upgrades.

**How it showed.** After the changelog's step the phone still ran the old page, which overwrote a concurrent note.

**Cause.** The step said to close the tab. Chromium [checks for a new page](phone-keeps-page-of-earlier-release.md) only once the tab has left the page.

**Fix.** The step opens `/v1/status`, which updated the page in 3 of 3 runs. A navigation to another site, tried first, did in only 1 of 3. Later pages request the check themselves.

**Cost.** None.

**Test.** `experiments/upgrade/upgrade_household.py` follows the step. It needs a build of 0.2.0, so the suite does not run it.
