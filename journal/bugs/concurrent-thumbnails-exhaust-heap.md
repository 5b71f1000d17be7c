# Concurrent thumbnails exhausted the heap

**Found by** the independent test of the design.

**Symptom.** Six large WebP images ended a device without vips.

**Cause.** Each decoder could take half of the heap, and reserved nothing.

**Fix.** `JvmImages` reserves 4 bytes per pixel from the jobs' pool, or all of it.

**Cost.** Large images are decoded one at a time.

**Test.** `cases/limits/concurrent_thumbnails_exhaust_heap.py`.
