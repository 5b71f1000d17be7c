# Concurrent reports and WebDAV listings ended a device

**Found by** the independent test of limits.

**Symptom.** 64 requests for `duplicates`, 12 for `du` with 200,000 pairs of hard links, or 64 `PROPFIND`s of 700,000 photos ended a small device with `OutOfMemoryError`.

**Cause.** None reserved its temporary data. `du` built a hash map of all link groups for each request, and kept a bitmap for each child at once. An iteration kept every row that it had passed.

**Fix.** Reports and long listings reserve from a `BulkPool`. Link groups are chained in two columns off the heap, which the requests of one snapshot share. `du` measures one child at a time. An iteration keeps at most about 16,000 rows. See [the design](../bounded-memory.md).

**Cost.** Large reports wait for each other on a small heap, and get 429 after 30 s. A WebDAV client that stops reading a listing of over 10,000 entries for 20 s is disconnected.

**Test.** In `cases/limits`: `concurrent_duplicates_reports_exhaust_heap.py`, `du_with_many_hard_links_exhausts_heap.py` and `concurrent_webdav_listings_exhaust_heap.py`.
