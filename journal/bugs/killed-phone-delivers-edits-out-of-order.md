# A killed phone delivered its edits out of order

Found by the independent test of phones.

**Symptom.** A member showed a phone's second note without its first.

**Cause.** The first edit left IndexedDB durably, and the record that later edits follow it went only to `localStorage`.

**Fix.** One transaction writes both. If the storage is too full for that, the edit stays in the outbox.

**Test.** `killed_phone_delivers_edits_out_of_order.py`.
