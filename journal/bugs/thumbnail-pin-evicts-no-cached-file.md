# A thumbnail pin never completed beside a full cache

**Found by** the independent test of the clients.

**Symptom.** On a disk that cached files had filled, `pin --thumbnails` was accepted, and then could not store its thumbnails.

**Cause.** The thumbnail cache could evict only thumbnails.

**Fix.** The file cache frees the space for each pinned thumbnail first.

**Cost.** None.

**Test.** `cases/pins/thumbnail_pin_evicts_no_cached_file.py`.
