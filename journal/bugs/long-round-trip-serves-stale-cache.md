# An owner at a long round trip counted as silent

**Found by.** The independent test of routes.

**Symptom.** At a round trip of 600 ms, the first read through a relay returned replaced bytes from the cache, and one through a chain of members was refused.

**Cause.** Until a stream had reached a device, its replies to pings did not count. The first byte of a stream takes up to four round trips.

**Fix.** They count for six round trips, measured by the age of the newest answered ping. Counting them without a limit was rejected: an owner that answers pings and accepts no stream must be refused within 3 s.

**Test.** `long_round_trip_serves_stale_cache.py`, `long_round_trip_refuses_reachable_owner.py`.
