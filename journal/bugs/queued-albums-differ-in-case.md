# Offline, two spellings of one album were listed as two albums

**Found by** the independent test of clients and connectors, and reproduced by the review of its fixes.

**Symptom.** After adding files to the new `Italy` and to `italy`, the phone listed two albums until the next sync. The device made one, with both files.

**Cause.** The page compared queued paths exactly, and stored ones in lower case.

**Fix.** Both resolve by [case folding](offline-tag-spellings-differ-from-device.md), to the existing spelling.

**Test.** `cases/phone/queued_albums_differ_in_case.py`.
