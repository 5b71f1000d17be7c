# Frequent changes kept a phone from storing its indexes

Found by the measurement of phones in a real home.

**Symptom.** With one change a second, an open page stored no index, so each launch derived them again.

**Cause.** A batch needed the same manifest for 3 s, and every sync replaces it.

**Fix.** A batch waits for a pause in syncs and reads, but no longer than the previous batch took.

**Test.** `frequent_changes_keep_phone_from_storing_indexes.py`.
