# A pending display name is missing from listings and searches

**Found by** the independent test of clients and connectors.

**Symptom.** Offline, only the details show a new display name. Folders list the old one, and a search does not find the new one. The sync after its delivery corrects both.

**Cause.** The device names and orders the entries of each stored listing, and the search scans those names.

**Open.** No fix was tried. The page would need the device's order, suffixes and resolution of paths.

**Test.** `cases/phone/pending_display_name_is_not_listed.py`, an expected failure.
