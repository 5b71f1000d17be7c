# A limited phone could not edit a search result while the household wrote

**Found by** the independent test of the page.

**Symptom.** Online, ratings and tags failed with "Device is unreachable".

**Cause.** The device had listed the entry under a parent that the phone does not store, so the page could not queue the edit, and did not send it either.

**Fix.** An edit that cannot be queued for this reason is sent directly, after the queued ones.

**Cost.** Such an edit waits for the device.

**Test.** `cases/phone/limited_phone_edit_fails_while_household_writes.py`.
