# A pending edit made a phone's search fail on a full device disk

**Found by** the independent test of phones. Version 0.4.0 did not have it.

**Symptom.** While the device's state disk was full and the phone had a pending edit, a search for `volume:disk` showed "Cannot access the store".

**Cause.** A search that only the device can answer first delivers the pending edits, and failed with the error of that delivery.

**Fix.** The search goes on after a failed delivery. Its matches then ignore the pending edits.

**Test.** `cases/phone/pending_edit_fails_search_on_full_device_disk.py`.
