# A changed file never fitted in a phone's pin

Found by the independent test of phones.

**Symptom.** A pin of 20 MB with a quota of 35 MB was never ready again after its file was saved.

**Cause.** The outdated version stayed until its replacement was complete.

**Fix.** It is deleted first: the page never serves it. Deleting it only when the estimate of free space was too small did not help.

**Test.** `changed_file_never_fits_in_phone_pin.py`.
