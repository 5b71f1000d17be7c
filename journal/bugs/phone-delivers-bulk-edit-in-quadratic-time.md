# A phone delivered a bulk edit in quadratic time

**Found by** the independent test of the page.

**Symptom.** Of 2,000 links, 94 reached the device in 60 s.

**Cause.** Each response stored its outcome and refreshed the page, and every refresh read the whole queue.

**Fix.** The queue is cached until any tab changes it. Outcomes are stored, and the page is refreshed, once per 200 edits. With only the cache, 1,040 links arrived in 60 s; with both, all did. Both runs shared a loaded machine.

**Cost.** After a crash up to 200 edits are sent again, which the device recognizes. Edits still travel one per request.

**Test.** `PhoneTreeIT.deliveryDoesNotReadTheQueueForEachEdit`.
