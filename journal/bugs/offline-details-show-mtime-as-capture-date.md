# A phone showed a modification time as the capture date

**Found by** the review of [the fix for the missing capture date](offline-details-omit-capture-date.md), which caused it.

**Symptom.** A photo without a capture date had "Taken" with its modification time and no hint. The device's own page adds "No date found".

**Cause.** The stored tree lacks the source of the date, and the page then showed no hint.

**Fix.** For an unknown source, the hint is "Or the modification time, if no date was found". Comparing the two times was rejected, because a camera's file often has equal ones.

**Cost.** A phone shows that hint for a real capture date too. Storing the source was not tried.

**Test.** `cases/phone/offline_details_show_mtime_as_capture_date.py`.
