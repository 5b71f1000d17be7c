# A video over 2 GiB had no date

**Found by** the independent test of everyday use.

**Symptom.** It was dated by its mtime.

**Cause.** The library's reader stops at a box over 2 GiB.

**Fix.** `MediaBox` skips boxes of any length.

**Cost.** Each volume reads its dates again once.

**Test.** `cases/rules/capture_date_missing_in_large_video.py`.
