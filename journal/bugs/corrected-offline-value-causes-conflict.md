# Correcting an invalid offline value caused a conflict

**Found by** the independent test of phones and the page.

**Symptom.** The display names `1/2` and then `1-2` left the original name as a loser.

**Cause.** The correction's only base was the refused edit, which wrote nothing.

**Fix.** A delivery inherits the bases of the refused edits that it is based on.

**Cost.** None measured.

**Test.** `cases/phone/corrected_offline_value_causes_conflict.py`.
