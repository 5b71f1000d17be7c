# A pin was refused although the cache held the space

**Found by** an independent test, as a lead.

**Symptom.** On a disk that the cache had filled, a pin was refused or stopped for lack of space.

**Cause.** Only the capacity made the cache evict, and admission counted only free space.

**Fix.** Admission counts evictable entries, and a pinned write evicts them if they hold enough.

**Cost.** Cached content gives way to pins.

**Test.** `CacheFullDiskTest`.
