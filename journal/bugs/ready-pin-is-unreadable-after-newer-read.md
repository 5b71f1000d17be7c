# A pin stayed ready after a newer version was served

**Found by.** The independent test of networks and reads.

**Symptom.** A laptop read the start of a pinned video's new version before it listed that. Offline the file was refused, while its pin was `ready` and the file `cached`.

**Cause.** Reads required the served version; pins and `availability` looked at the listed one.

**Fix.** `ContentService.getReadableKey` names the version for both, and a pin fetches it at once.

**Test.** `ready_pin_is_unreadable_after_newer_read.py`, `ContentReadTest.cachedVersionIsNotAvailableOnceANewerOneWasServed`.
