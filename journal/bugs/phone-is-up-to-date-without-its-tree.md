# A phone said "Up to date" before it had synced

Found by the independent test of phones.

**Symptom.** The header said so during the whole first sync, and for a moment at nearly every launch.

**Cause.** Without a manifest the header showed the member's state, and the manifest was also null until the page had read its database.

**Fix.** The header says "Updating" until the outbox has been read and the stored tree has the session's token, and "Online only" if the storage takes no tree.

**Test.** `new_phone_is_up_to_date_without_stored_tree.py` and `phone_starts_up_to_date_with_old_tree.py`.
