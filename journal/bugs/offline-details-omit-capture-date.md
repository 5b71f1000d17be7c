# Offline, the details of a photo had no capture date

**Found by** the independent test of clients and connectors, and reproduced by the review of its fixes.

**Symptom.** "Taken" was missing whenever the stored tree answered.

**Cause.** The page showed the date only together with its source, which the stored tree lacks.

**Fix.** The date is shown without its source.

**Cost.** A phone can only say that the date [may be the modification time](offline-details-show-mtime-as-capture-date.md).

**Test.** `cases/phone/offline_details_omit_capture_date.py`.
