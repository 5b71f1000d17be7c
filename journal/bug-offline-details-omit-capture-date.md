# Offline, the details of a photo had no capture date

**Found by** the independent test of clients and connectors, and reproduced by the review of its fixes.

**Symptom.** "Taken" was missing whenever the stored tree answered.

**Cause.** The page showed the date only together with its source, which the stored tree lacks.

**Fix.** The date is shown without its source.

**Cost.** Offline, no hint says that a date is only the modification time.

**Test.** `cases/phone/offline_details_omit_capture_date.py`.
