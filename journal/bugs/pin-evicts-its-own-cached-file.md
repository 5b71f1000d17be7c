# A pin evicted one of its own cached files

**Found by** the independent test of the clients.

**Symptom.** On a full disk, a pin's downloads evicted a cached file of the same pin whose owner was away. The pin never became ready.

**Cause.** A file was exempt from eviction only from its turn in the queue.

**Fix.** `PinFetcher` pins the completely cached files before it starts any download.

**Cost.** None.

**Test.** `cases/pins/pin_evicts_its_own_cached_file.py`.
