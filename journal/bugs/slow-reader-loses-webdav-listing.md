# A slow reader loses a large WebDAV listing

Found by the independent test of the speed changes. It came with the reservation of heap for listings.

**Symptom.** On loopback, a client that steadily reads a `PROPFIND` of more than 10,000 entries at 20 to 50 KB/s is disconnected after about 4 MB. So is one that pauses for 45 s. `a5317254` completes these listings.

**Cause.** `Exchange.reserveListing` replaced the idle timeout of 10 minutes by the 20 s of bulk requests. The kernel reports a socket as writable only once a third of its send buffer is free, so a reader that needs more than 20 s for about 1.3 MB looks idle.

**Fix.** `BulkIdleTimeout` applies the 20 s only while another request waits for the same pool, for large pages and bodies too. A slow reader can still be disconnected then. A smaller send buffer would have slowed fast readers on long links.

**Test.** `slow_reader_loses_webdav_listing.py`; `BulkIdleTimeoutTest`.
