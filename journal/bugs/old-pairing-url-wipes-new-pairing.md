# An old pairing's address wiped the current pairing's data

Found by the independent test of phones and access.

**Symptom.** Opening the former address once deleted the stored tree, the pins and the files.

**Cause.** All pairings of an origin share one database, and any 401 cleared it. An old pairing's service worker also deleted the current one's cached page.

**Fix.** The device answers `invalid_token` only for a path that no token has, and not for a lost cookie. The page deletes its data only if every path that it has used gets that answer. A service worker deletes only its own scope's caches.

**Cost.** Each former pairing leaves one cached copy of the page's own files.

**Test.** `PhonePinsIT.onlyTheRevocationOfItsCurrentPairingDeletesItsData`.
