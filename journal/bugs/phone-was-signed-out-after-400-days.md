# A phone was signed out after 400 days

- **Found by** the independent test of phones and the page.
- **Symptom.** It stopped syncing although it was used regularly.
- **Cause.** Only the pairing set the cookie, and browsers limit its lifetime.
- **Fix.** The list of members, which each visit requests, renews it.
- **Test.** `cases/phone/phone_is_signed_out_400_days_after_pairing.py`.
